"""What a depot that is back from an outage owes. `rows` and `excursions` see that nothing else is missing meanwhile."""

from ..record import Json
from .facts import Facts
from .truth import window_of
from .verdict import Promise, Verdict

AWAY_FOR = 120_000


def judge(facts: Facts, verdict: Verdict) -> None:
    for call in facts.record.answered("answers", "windows"):
        for source in call.reply["sources"]:
            if owed := source["owed"]:
                is_outage = owed[0] + AWAY_FOR < owed[1] <= source["covered_to"]
                verdict.check(Promise.OWED, is_outage, call.sent, "it owes what was no outage", source)
                _judge_rows(facts, call.reply, source, verdict)
    last = facts.record.answered("excursions")[-1].reply
    debts = [source["owed"] for source in facts.snapshots[-1].reply["sources"]]
    verdict.check(Promise.OWED, not any(debts) and not last.get("lacking"), "still owed", debts, last.get("lacking"))


def _judge_rows(facts: Facts, snapshot: Json, source: Json, verdict: Verdict) -> None:
    for answer in snapshot["answers"]:
        query = facts.query_of(answer)
        for row in answer["rows"]:
            if row["settled"] and row["coverage"].get(source["depot"]) == source["owed"][0]:
                had_ended = window_of(source["owed"][0] + 1, query.every, query.zone) > row["window"]
                verdict.check(Promise.OWED, had_ended, snapshot["time"], answer["query"], row, source)

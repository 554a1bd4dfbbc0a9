"""Changes that were confirmed while nodes failed: each is in force until the next."""

import itertools
import math
from collections import Counter

from ..fleet import EDITED, TRIAL, TRIALS, Trial
from ..record import Json
from .facts import Edit, Facts, Run
from .verdict import Promise, Verdict

# A rule begins and ends in true time, to this much.
RULE_SLACK = 2000


def judge(facts: Facts, verdict: Verdict) -> None:
    _judge_query(facts, verdict)
    _judge_fleet(facts, verdict)
    _judge_rule(facts, verdict)


def _may_be_in_force(edits: list[Edit], sent: int, received: int) -> list[Edit | None]:
    """The last that was confirmed before a request, and any that was being made meanwhile."""
    before = [edit for edit in edits if edit.call.received < sent]
    return [before[-1] if before else None, *(edit for edit in edits[len(before) :] if edit.asked_at <= received)]


def _judge_query(facts: Facts, verdict: Verdict) -> None:
    edits = facts.edits("edit")
    for call in facts.snapshots:
        shown = next(((it["id"], it["since"]) for it in call.reply["answers"] if it["query"] == EDITED), None)
        allowed = [
            (edit.call.reply["id"], edit.call.reply["since"]) if edit and edit.call.body else None
            for edit in _may_be_in_force(edits, call.sent, call.received)
        ]
        verdict.check(Promise.EDITS, shown in allowed, call.node, call.sent, "shows", shown, "and not", allowed)


def _judge_fleet(facts: Facts, verdict: Verdict) -> None:
    rehomings = facts.edits("rehome")
    for call, source in facts.sources():
        own = [edit for edit in rehomings if edit.call.body["depots"][0]["name"] == source["depot"]]
        homes = [it and it.call.body["depots"][0]["hub"] for it in _may_be_in_force(own, call.sent, call.received)]
        verdict.check(Promise.EDITS, None in homes or source["home"] in homes, call.sent, homes, source)

    added = [edit.call.body["sensors"][0] for edit in facts.edits("spare")]
    listed = facts.record.answered("sensors")[-1].reply["sensors"]
    spares = [(it["sensor"], it["depot"]) for it in listed if it["sensor"].startswith("spare")]
    verdict.check(Promise.EDITS, spares == [(row["name"], row["depot"]) for row in added[-1:]], spares, added)


def _judge_rule(facts: Facts, verdict: Verdict) -> None:
    """Versions overlap at a depot that is cut off, so only a run that lay wholly within one has a certain form."""
    listed = [it for it in facts.excursions if it["rule"] == TRIAL and not it["withdrawn"]]
    uncut = Counter(Run(*(it[key] for key in Run._fields)) for it in listed if not it["cut"])
    edits = facts.edits("rule")
    for edit, following in itertools.zip_longest(edits, edits[1:]):
        if edit.call.body:
            (trial,) = (it for it in TRIALS if it.settings() == edit.call.body)
            since, end = edit.call.reply["since"], following.asked_at if following else math.inf
            for run in facts.runs(trial=trial):
                if _came_between(facts, run, since + RULE_SLACK, end - RULE_SLACK):
                    verdict.check(Promise.RULE_EDITS, uncut[run] == 1, uncut[run], "times", run, edit.call.reply)
    for excursion in listed:
        is_true = any(_begins_a_run(facts, excursion, trial) for trial in TRIALS)
        verdict.check(Promise.RULE_EDITS, is_true and excursion["end"], "it outlives its rule, or is false", excursion)


def _came_between(facts: Facts, run: Run, first: float, last: float) -> bool:
    """Whether its readings, and the one on either side, were all taken and logged in this time."""
    if run.end is None:
        return False
    stay = facts.stays[run.sensor, run.depot]
    before = [reading for reading in stay if reading.time < run.start][-1:]
    readings = before + [reading for reading in stay if run.start <= reading.time <= run.end]
    return all(first <= reading.time and reading.logged_at <= last for reading in readings)


def _begins_a_run(facts: Facts, excursion: Json, trial: Trial) -> bool:
    stay = facts.stays.get((excursion["sensor"], excursion["depot"]), [])
    return any(reading.time == excursion["start"] and trial.holds(reading.value) for reading in stay)

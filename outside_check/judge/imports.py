"""What `tiertrack import` sent, and which excursions are `imported`, by the batches that their readings came in."""

from collections import defaultdict

from ..fleet import LIMIT
from ..record import Command, Json, Reading
from .facts import Counted, Facts
from .receipts import Receipt, receipts
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    for command in facts.record.commands:
        if command.words[0] == "import":
            _judge_command(facts, command, verdict)

    flags: dict[tuple[str, int], set[bool]] = defaultdict(set)
    for call in facts.record.calls:
        for item in call.body if call.purpose == "readings" else ():
            flags[item["sensor"], item["time"]].add(call.path.endswith("history=true"))
    may_be_unflagged = {reading[:2] for it in receipts(facts) if _may_lose_its_flag(it) for reading in it.taken}

    for excursion in (it for it in facts.warm_excursions if not it["withdrawn"]):
        may_be = must_be = False
        if excursion["end"] and excursion["end"] < facts.record.calls[0].sent:
            shaping = _readings_that_shape(facts, excursion)
            last = max((reading.logged_at for reading in shaping), default=0)
            may_be = any(True in flags[reading[:2]] for reading in shaping if reading.logged_at == last)
            must_be = excursion["sensor"] not in facts.moves and all(
                flags[reading[:2]] == {True} and reading[:2] not in may_be_unflagged for reading in shaping
            )
        verdict.check(Promise.IMPORTED, may_be if excursion["imported"] else not must_be, excursion)
        if must_be:
            verdict.check(Promise.IMPORTED, excursion["id"] not in facts.alerts, "it has paged", excursion)


def _judge_command(facts: Facts, command: Command, verdict: Verdict) -> None:
    batches = [call for call in facts.record.calls if call.file == command.subject]
    meant = {Reading(**item) for item in command.meant}
    for call in batches:
        is_flagged_rightly = call.path.endswith("history=true") == ("--history" in command.words)
        is_read_rightly = {Reading(**item) for item in call.body} <= meant
        verdict.check(Promise.IMPORT, is_flagged_rightly and is_read_rightly, command, call)
    taken = {
        Reading(**item)
        for call in batches
        if call.succeeded
        for index, item in enumerate(call.body)
        if all(rejection["index"] != index for rejection in call.reply["rejected"])
    }
    verdict.check(Promise.IMPORT, (command.code == 0) == (taken == meant), command, batches)


def _may_lose_its_flag(receipt: Receipt) -> bool:
    return bool(receipt.call.reply["pending"]) or receipt.may_count_later


def _readings_that_shape(facts: Facts, excursion: Json) -> list[Counted]:
    """Its own, the one that ends it, and any that has split it from an earlier run."""
    stay = facts.stays.get((excursion["sensor"], excursion["depot"]), [])
    before = [reading for reading in stay if reading.time < excursion["start"]][-2:]
    splitting = before[1:] if before and before[0].value > LIMIT else []
    return splitting + [reading for reading in stay if excursion["start"] <= reading.time <= excursion["end"]]

"""Where each note that was confirmed has ended up."""

import math

from ..fleet import DEPOTS
from ..record import Call, Json
from .facts import Facts
from .sources import PATH_FOR
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    notes = [(note["note"], it["sensor"]) for it in facts.excursions for note in it["acknowledgements"]]
    for call in facts.record.answered("note"):
        seen = _as_its_author_saw_it(facts, call)
        sensors = [sensor for words, sensor in notes if words == call.body["note"]]
        is_excused = not sensors and (_awaits_its_run(facts, call, seen) or _went_with_its_disk(facts, call))
        verdict.check(Promise.NOTES, sensors == [seen["sensor"]] or is_excused, "listed on", sensors, call)


def _as_its_author_saw_it(facts: Facts, note: Call) -> Json:
    lists = (it for it in reversed(facts.record.answered("browsing")) if it.node == note.node)
    seen: list[Json] = [each for it in lists if it.received <= note.sent for each in it.reply["excursions"]]
    return next(excursion for excursion in seen if excursion["id"] == note.path.split("/")[1])


def _awaits_its_run(facts: Facts, note: Call, seen: Json) -> bool:
    """Whether the audit log shows it, and nothing that is listed could have it.

    A depot may list a run that a move then cuts short. What the roots have listed goes only with an epoch.
    """
    is_shown = any(entry["what"].endswith(f": {note.body['note']}") for entry in facts.audit)
    if any(it["id"] == seen["id"] for it in facts.excursions):
        return False
    if facts.record.is_undone(note):
        return is_shown
    overlaps = (
        it["start"] < (seen["end"] or note.sent) and seen["start"] < (it["end"] or math.inf)
        for it in facts.excursions
        if (it["sensor"], it["rule"]) == (seen["sensor"], seen["rule"]) and not it["withdrawn"]
    )
    return is_shown and note.node in DEPOTS and not any(overlaps)


def _went_with_its_disk(facts: Facts, note: Call) -> bool:
    """Whether a depot took it, and lost its disk before it had been seen to report long afterwards."""
    reports = (
        snapshot.received
        for snapshot, source in facts.sources()
        if source["depot"] == note.node and (source["covered_to"] or 0) > note.received
    )
    due = next(reports, note.received) + PATH_FOR
    return note.node in DEPOTS and any(
        note.sent < loss.ended and loss.began < due for loss in facts.lost_disks(note.node)
    )

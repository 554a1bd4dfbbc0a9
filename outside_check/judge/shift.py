"""What people on the shift rely on: explanations, pages, sirens and notes."""

import itertools
from collections import Counter
from collections.abc import Iterator

from ..fleet import DEPOTS, GRACE, SENSORS
from ..record import Call, Json
from .facts import Counted, Facts
from .sources import PATH_FOR
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    excursions = facts.excursions
    paged = {
        alert["labels"]["excursion"]
        for delivery in facts.record.deliveries
        if delivery.path.endswith("/alerts")
        for alert in delivery.body
        if alert["labels"]["alertname"] == "TiertrackExcursion"
    }
    strangers = paged - {excursion["id"] for excursion in excursions}
    verdict.check(Promise.PAGED, not strangers, "paged, and not listed", strangers)
    for excursion in (it for it in excursions if not it["withdrawn"]):
        is_in_hand = excursion["explained"] or (excursion["acknowledged"] and excursion["end"])
        verdict.check(Promise.PAGED, is_in_hand or excursion["id"] in paged, excursion)
        _judge_explanation(facts, excursion, verdict)

    for depot in DEPOTS:
        told = [delivery.body["open"] for delivery in facts.record.deliveries if delivery.path == f"/siren/{depot}"]
        due = {e["id"] for e in excursions if e["depot"] == depot and e["end"] is None and not e["explained"]}
        verdict.check(Promise.SIREN, told and {e["id"] for e in told[-1]} == due, depot, due, told[-1:])
    _judge_notes(facts, verdict)


def _spells(facts: Facts, probe: str) -> Iterator[list[Counted]]:
    """The readings of each defrost of a probe's unit, with the one that ends it."""
    for name, sensor in SENSORS.items():
        if sensor.kind == "defrost" and (sensor.depot, sensor.unit) == (SENSORS[probe].depot, SENSORS[probe].unit):
            stay = facts.stays.get((name, sensor.depot), [])
            stretches = [list(stretch) for _, stretch in itertools.groupby(stay, lambda reading: reading.value)]
            for stretch, following in itertools.pairwise([*stretches, []]):
                if stretch[0].value == 1:
                    yield stretch + following[:1]


def _judge_explanation(facts: Facts, excursion: Json, verdict: Verdict) -> None:
    may_be, must_be = False, False
    for spell in _spells(facts, excursion["sensor"]):
        if excursion["end"] and spell[0].time <= excursion["start"] and excursion["end"] <= spell[-1].time + GRACE:
            may_be = True
            # A spell also ends if its sensor falls silent, as it may seem to when its readings are held up.
            must_be = all(reading.logged_at - reading.time < 2000 for reading in spell)
    verdict.check(Promise.EXPLAINED, may_be if excursion["explained"] else not must_be, excursion)


def _judge_notes(facts: Facts, verdict: Verdict) -> None:
    kept = Counter(note["note"] for excursion in facts.excursions for note in excursion["acknowledgements"])
    for call in facts.record.answered("note"):
        times = kept[call.body["note"]]
        verdict.check(Promise.NOTES, times == 1 or (times == 0 and _went_with_its_disk(facts, call)), times, call)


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

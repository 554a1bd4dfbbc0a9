"""What people on the shift rely on: explanations, pages and sirens."""

import itertools
from collections.abc import Iterator

from ..fleet import DEPOTS, GRACE, SENSORS, WARM
from ..record import Delivery, Json, millis
from .facts import Counted, Facts
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    excursions = facts.excursions
    paged = {name for name, alerts in facts.alerts.items() if not facts.record.is_undone(alerts[-1][0])}
    strangers = paged - {excursion["id"] for excursion in excursions}
    verdict.check(Promise.PAGED, not strangers, "paged, and not listed", strangers)
    for excursion in excursions:
        if excursion["withdrawn"]:
            last = facts.alerts[excursion["id"]][-1] if excursion["id"] in paged else None
            is_over = excursion["end"] == excursion["start"] and (last is None or _is_resolved(*last))
            verdict.check(Promise.WITHDRAWN, is_over, excursion, last)
        else:
            is_in_hand = (
                excursion["explained"] or excursion["imported"] or (excursion["acknowledged"] and excursion["end"])
            )
            verdict.check(Promise.PAGED, is_in_hand or excursion["id"] in facts.alerts, excursion)
            _judge_explanation(facts, excursion, verdict)

    for depot in DEPOTS:
        told = [delivery.body["open"] for delivery in facts.record.deliveries if delivery.path == f"/siren/{depot}"]
        due = {e["id"] for e in excursions if e["depot"] == depot and e["end"] is None and not e["explained"]}
        verdict.check(Promise.SIREN, told and {e["id"] for e in told[-1]} == due, depot, due, told[-1:])


def _is_resolved(delivery: Delivery, alert: Json) -> bool:
    return millis(alert["endsAt"]) <= delivery.received and alert["annotations"]["summary"].endswith("(withdrawn)")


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
    for spell in _spells(facts, excursion["sensor"]) if excursion["rule"] == WARM else ():
        if excursion["end"] and spell[0].time <= excursion["start"] and excursion["end"] <= spell[-1].time + GRACE:
            may_be = True
            # A spell also ends if its sensor falls silent, as it may seem to when its readings are held up.
            must_be = all(reading.logged_at - reading.time < 2000 for reading in spell)
    verdict.check(Promise.EXPLAINED, may_be if excursion["explained"] else not must_be, excursion)

"""What the reader gave: only what counted, and all that had, unless it said what it lacked."""

import math
from collections import Counter
from collections.abc import Iterable
from urllib.parse import parse_qsl, urlsplit

from ..fleet import CUSTOMER, SENSORS
from ..record import Call, Reading, csv_rows, millis
from .facts import Counted, Facts
from .receipts import receipts
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    covered_at: dict[Reading, float] = {}
    for receipt in receipts(facts):
        for reading in receipt.taken:
            covered_at[reading] = min(receipt.confirmed_at, covered_at.get(reading, math.inf))

    for call in (call for call in facts.record.calls if call.purpose in ("reader", "customer's reader")):
        asked = dict(parse_qsl(urlsplit(call.path).query))
        visible = [it for it in facts.counted if call.purpose == "reader" or _is_customers(facts, it)]
        within = [it for it in visible if int(asked["from"]) <= it.time <= int(asked["to"])]
        true = [it for it in within if it.sensor == asked.get("sensor", it.sensor)]
        known_by = _known_by(facts, call)
        due = [it for it in true if covered_at.get(Reading(*it[:3]), math.inf) < known_by]
        if call.succeeded:
            _judge_reply(call, true, due, _archived_to(facts, known_by), int(asked["to"]), verdict)
        else:
            is_hidden = call.status == 404 and call.purpose != "reader" and not due
            verdict.check(Promise.READER, is_hidden or call.status in (0, 409, 503), call)


def _judge_reply(
    call: Call, true: list[Counted], due: list[Counted], archived_to: dict[str, int], end: int, verdict: Verdict
) -> None:
    is_record, where = call.path.startswith("record"), (call.purpose, call.path, call.sent)

    def tally(readings: Iterable[Counted]) -> Counter[object]:
        return Counter(reading[1:3] if is_record else reading.sensor for reading in readings)

    given: Counter[object] = Counter()
    if is_record:
        given.update((millis(time), float(value)) for time, value in csv_rows(call.reply))
    else:
        given.update({row["sensor"]: row["n"] for row in call.reply["rows"]})
    extra = given - tally(true)
    verdict.check(Promise.READER, not extra, *where, "has too much", extra)

    says_so = not is_record and call.reply["lacks"]
    archived = [it for it in due if it.logged_at <= archived_to.get(it.depot, 0)]
    missing = tally(archived if says_so else {*archived, *(it for it in due if it.logged_at < end)}) - given
    verdict.check(Promise.READER, not missing, *where, "lacks", missing)
    if not says_so:
        verdict.check(Promise.READER_LATE, tally(due) <= given + missing, *where, "lacks", tally(due) - given)


def _archived_to(facts: Facts, moment: float) -> dict[str, int]:
    return {source["depot"]: source["archived_to"] or 0 for seen, source in facts.sources() if seen.received < moment}


def _known_by(facts: Facts, call: Call) -> float:
    """The roots knew of all that was seen covered before this. After an epoch each depot must report again."""
    moments = [call.sent]
    for epoch in (epoch for epoch in facts.record.epochs() if epoch.began < call.received):
        since = (it.reply["sources"] for it in facts.snapshots if epoch.ended < it.sent and it.received < call.sent)
        if not any(all((source["covered_to"] or 0) > epoch.ended for source in sources) for sources in since):
            moments.append(epoch.back_to)
    return min(moments)


def _is_customers(facts: Facts, reading: Counted) -> bool:
    change = facts.changes.get(reading.sensor)
    labels = change.labels if change and change.version <= reading.fleet else SENSORS[reading.sensor].labels()
    return labels["customer"] == CUSTOMER

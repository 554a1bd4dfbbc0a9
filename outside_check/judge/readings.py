"""Promise 1: what counted is what was acknowledged, once each, when and where the receipts said."""

import re
from collections import Counter

from ..record import Reading, csv_rows, millis
from .facts import Counted, Facts
from .receipts import Receipt, receipts
from .verdict import Promise, Verdict

Key = tuple[str, int]
CLOCK_SLACK = 250


def judge(facts: Facts, verdict: Verdict) -> None:
    first_values: dict[Key, float] = {}
    for call in facts.record.calls:
        if call.purpose in ("readings", "answers", "excursions"):
            verdict.check(Promise.NOT_REFUSED, call.status in (0, 200, 503), call.node, call.sent, call.reply)
        if call.purpose == "readings":
            for item in call.body:
                first_values.setdefault((item["sensor"], item["time"]), item["value"])
    _judge_counted(facts, first_values, verdict)

    def is_good(reading: Reading) -> bool:
        return first_values[reading[:2]] == reading.value

    counted = {reading[:2]: reading for reading in facts.counted}
    given = receipts(facts)
    # A receipt does not say which of its readings are pending. Those of a moved sensor may be.
    maybe_pending = {
        reading
        for receipt in given
        if receipt.call.reply["pending"] > sum(reading.sensor in facts.moves for reading in receipt.taken)
        for reading in receipt.taken
    }
    # A copy of a disk cannot know what has counted, so it may take the second value for the first.
    contested = {(it.call.node, r[:2]) for it in given if it.may_count_later for r in it.taken if not is_good(r)}
    for receipt in given:
        _judge_reply(receipt, verdict)
        for reading in filter(is_good, receipt.rejected):
            has_moved = _is_for_another_depot(facts, reading, receipt)
            is_contested = (receipt.call.node, reading[:2]) in contested
            verdict.check(Promise.NOT_REFUSED, has_moved or is_contested, reading, receipt.call.reply)
        taken = list(filter(is_good, receipt.taken))
        _judge_losses(facts, receipt, [reading for reading in taken if reading[:2] not in counted], verdict)
        settled = {r for r in taken if r[:2] in counted and r.sensor not in facts.moves and r not in maybe_pending}
        _judge_placing(facts, receipt, [counted[reading[:2]] for reading in settled], verdict)


def _is_for_another_depot(facts: Facts, reading: Reading, receipt: Receipt) -> bool:
    """A moved sensor's new depot may reject it until it has heard of the move. The old one must name the new."""
    if (move := facts.moves.get(reading.sensor)) is None:
        return False
    if receipt.depot == move.depot:
        return bool(receipt.call.reply["fleet"] < move.version)
    return move.asked_at <= receipt.call.received and move.depot in receipt.rejected[reading]


def _judge_counted(facts: Facts, first_values: dict[Key, float], verdict: Verdict) -> None:
    times = Counter(reading[:2] for reading in facts.counted)
    for reading in facts.counted:
        verdict.check(Promise.NOT_DOUBLED, times[reading[:2]] == 1, reading)
        verdict.check(Promise.NOT_INVENTED, first_values.get(reading[:2]) == reading.value, reading)
        if (move := facts.moves.get(reading.sensor)) and move.moved_at and reading.time > move.moved_at:
            verdict.check(Promise.MOVE, reading.depot == move.depot, reading, move)
    for call in facts.record.answered("log"):
        logged = Counter((int(at), sensor, int(time), float(value)) for at, sensor, time, value in csv_rows(call.reply))
        archived = Counter((r.logged_at, r.sensor, r.time, r.value) for r in facts.counted if r.depot == call.node)
        verdict.check(Promise.LOG, logged == archived, call.node, list(logged - archived), list(archived - logged))


def _judge_reply(receipt: Receipt, verdict: Verdict) -> None:
    call, reply = receipt.call, receipt.call.reply
    total = reply["accepted"] + reply["duplicate"] + reply["pending"]
    verdict.check(Promise.RECEIPT, total == len(receipt.taken), call.node, len(call.body), reply)
    if reply["logged_at"] is not None:
        is_between = call.sent - CLOCK_SLACK <= reply["logged_at"] <= call.received + CLOCK_SLACK
        verdict.check(Promise.LOGGED_AT, is_between, call.node, call.sent, call.received, reply)


def _judge_losses(facts: Facts, receipt: Receipt, missing: list[Reading], verdict: Verdict) -> None:
    call = receipt.call
    verdict.check(Promise.NOT_LOST, receipt.may_be_lost or not missing, call.node, missing, call.reply)
    resets = (
        source["reset_at"] <= call.reply["through"]
        for snapshot, source in facts.sources()
        if source["depot"] == receipt.depot and snapshot.received > call.sent and source["reset_at"] is not None
    )
    is_shown = not missing or (any(resets) and all(_is_named_lost(facts, it, receipt) for it in missing))
    verdict.check(Promise.LOSS_SHOWN, is_shown, call.node, missing, call.reply)


def _is_named_lost(facts: Facts, reading: Reading, receipt: Receipt) -> bool:
    """A source shows only its last reset, so the archive must name each stretch."""
    (printed,) = (command for command in facts.record.commands if command.words[:2] == ["record", reading.sensor])
    stretches = re.findall(rf"What {receipt.depot} logged from (\S+) to (\S+) was lost", printed.stderr)
    return any(millis(first) <= receipt.call.reply["through"] <= millis(last) for first, last in stretches)


def _has_own_labels(facts: Facts, reading: Counted, fleet: int) -> bool:
    """It has its receipt's fleet, unless it is from before a relabel in that, or before one under the old labels."""
    change = facts.changes.get(reading.sensor)
    if not change or reading.sensor in facts.moves or fleet < change.version:
        return reading.fleet == fleet
    earlier = (it for it in facts.stays[reading.sensor, reading.depot] if it.logged_at < reading.logged_at)
    old_to = max((it.time for it in earlier if it.fleet < change.version), default=0)
    is_old, is_new = reading.fleet < change.version, reading.fleet == fleet
    if reading.time < max(change.asked_at, old_to):
        return is_old
    return is_new or (is_old and reading.time <= change.confirmed_at)


def _judge_placing(facts: Facts, receipt: Receipt, counted: list[Counted], verdict: Verdict) -> None:
    node, reply = receipt.call.node, receipt.call.reply
    added = [reading for reading in counted if reading.logged_at == reply["logged_at"]]
    mislabelled = [reading for reading in added if not _has_own_labels(facts, reading, reply["fleet"])]
    verdict.check(Promise.LABELS, not mislabelled, node, reply, mislabelled)
    if not receipt.may_count_later:
        late = [reading for reading in counted if reading.logged_at > reply["through"]]
        unaccounted = len(receipt.taken) - len(counted)
        # A disk that is still fetching its log keeps old readings pending, beside any of a moved sensor.
        is_refilled = any(loss.ended < receipt.call.sent for loss in facts.lost_disks(node))
        is_in_time = len(late) <= (reply["pending"] if is_refilled else 0)
        verdict.check(Promise.RECEIPT, is_in_time and len(added) + unaccounted >= reply["accepted"], node, reply, late)

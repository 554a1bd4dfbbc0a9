"""Promises 3, 4 and 6: what each snapshot says of each depot."""

import itertools

from ..fleet import DEPOTS, HUBS, ROOTS, SENSORS
from ..record import Call, Json
from .facts import Facts, coverage_of
from .verdict import Promise, Verdict

BEAT = 2000
PATH_FOR = 30_000
DEFAULT_STALE_AFTER = 10_000
# A sensor is silent too while its newest reading was this old when it came.
BEHIND_AFTER = 300_000
# What a depot sent just before its fault may still be on its way.
IN_FLIGHT = 250


def judge(facts: Facts, verdict: Verdict) -> None:
    for call in facts.snapshots:
        is_true = call.sent - 5000 <= call.reply["time"] <= call.received + 5000
        verdict.check(Promise.TIME, is_true, call.node, call.sent, call.reply["time"])
        verdict.check(Promise.SPACING, call.reply["spacing"] in (BEAT, 2 * BEAT), call.sent, call.reply["spacing"])
    for call, source in facts.sources():
        covered_to = source["covered_to"] or 0
        count, is_known = facts.count(source), not facts.was_logged_anew(call, source)
        if is_known:
            verdict.check(Promise.COUNT, source["readings"] == count, call.sent, count, source)
        furthest = max(source["copied_to"] or 0, source["archived_to"] or 0)
        verdict.check(Promise.WATERMARKS, furthest <= covered_to, source)
        if source["hub"] not in call.reply["throttled"] and _has_had_path(facts, call, source["depot"]):
            verdict.check(Promise.PROGRESS, not source["stale"], call.sent, source)
        if is_known and not source["stale"]:
            _judge_current(facts, call, source, verdict)
    _judge_order(facts, verdict)

    for source in facts.snapshots[-1].reply["sources"]:
        times = facts.log_times[source["depot"]]
        is_kept = times and min(source["copied_to"] or 0, source["archived_to"] or 0) >= times[-1]
        has_trouble = any(source.get(field) for field in ("stale", "pending", "hole", "lost", "unarchived"))
        verdict.check(Promise.RECOVERY, is_kept and not has_trouble, source)


def _has_had_path(facts: Facts, call: Call, depot: str) -> bool:
    """Whether the depot, one hub and most roots have all been left alone for long enough."""
    stale_after = DEPOTS[depot].stale_after
    since = call.sent - PATH_FOR - (0 if stale_after == DEFAULT_STALE_AFTER else stale_after)
    hurt = {fault.node for fault in facts.record.faults if fault.began <= call.received and fault.ended >= since}
    return (
        since > facts.snapshots[0].received
        and depot not in hurt
        and not hurt.issuperset(HUBS)
        and len(hurt.intersection(ROOTS)) <= 1
        and not _may_have_awaited_a_hub(facts, depot, since, call.received)
    )


def _may_have_awaited_a_hub(facts: Facts, depot: str, since: int, until: int) -> bool:
    """Roots in an epoch, and a depot with another disk, wait for each hub that has been away since then."""
    faults = facts.record.faults
    doubts = [fault for fault in faults if fault.kind == "epoch" or (fault.kind, fault.node) == ("clone", depot)]
    for doubt in doubts + facts.lost_disks(depot):
        back_at = doubt.ended
        for away in sorted((fault for fault in faults if fault.node in HUBS), key=lambda fault: fault.began):
            if away.began <= doubt.ended + PATH_FOR:
                back_at = max(back_at, away.ended)
        if doubt.began <= until and since <= back_at:
            return True
    return False


def _judge_current(facts: Facts, call: Call, source: Json, verdict: Verdict) -> None:
    depot, time, covered_to = source["depot"], call.reply["time"], source["covered_to"] or 0
    stale_after = DEPOTS[depot].stale_after
    is_gone = any(
        fault.began + stale_after + IN_FLIGHT < call.sent and call.received < fault.ended
        for fault in facts.record.faults
        if fault.node == depot and fault.kind != "clone"
    )
    verdict.check(Promise.STALE, time - covered_to <= stale_after and not is_gone, time, source)
    for name, sensor in SENSORS.items():
        if sensor.depot == depot and name not in facts.changes:
            stay = reversed(facts.stays.get((name, depot), []))
            newest = next((reading for reading in stay if reading.logged_at <= covered_to), None)
            if newest is None:
                continue
            last, is_behind = newest.logged_at, name in source.get("behind", [])
            verdict.check(Promise.SILENT, is_behind == (last - newest.time > BEHIND_AFTER), name, newest, source)
            if is_behind or time - last > stale_after:
                verdict.check(Promise.SILENT, source["silent"].get(name) == last, name, last, time, source)
            elif covered_to - last < 3000:
                verdict.check(Promise.SILENT, name not in source["silent"], name, last, time, source)


def _watermarks(snapshot: Json) -> dict[tuple[object, ...], int | None]:
    marks: dict[tuple[object, ...], int | None] = {}
    for source in snapshot["sources"]:
        marks |= {(source["depot"], field): source[field] for field in ("covered_to", "copied_to", "archived_to")}
    for answer in snapshot["answers"]:
        for row in answer["rows"]:
            for depot, covered_to in (coverage_of(snapshot) | row["coverage"]).items():
                marks[answer["query"], answer["id"], row["window"], *row["group"].values(), depot] = covered_to
    return marks


def _judge_order(facts: Facts, verdict: Verdict) -> None:
    """Each snapshot was asked for after the last had come."""
    for last, later in itertools.pairwise(facts.snapshots):
        verdict.check(Promise.FORWARD, last.reply["version"] <= later.reply["version"], later.sent, "the version")
        if earlier := facts.record.last_that_stands(facts.snapshots, later):
            old, new = _watermarks(earlier.reply), _watermarks(later.reply)
            fallen = {key: (old[key], new[key]) for key in old if key in new and (new[key] or 0) < (old[key] or 0)}
            verdict.check(Promise.FORWARD, not fallen, later.node, later.sent, fallen)

"""What a revoked token, a customer's token and tokens that end were shown."""

import json

from ..fleet import CUSTOMER, DEPOTS, READER, ROOTS, SENSORS, VISIT
from ..record import Call
from .facts import Facts
from .verdict import Promise, Verdict

# All clocks here are true, but a node's idea of the network's time comes over a link.
TIME_SLACK = 1000


def judge(facts: Facts, verdict: Verdict) -> None:
    for made in facts.record.answered("visitor"):
        _judge_visit(facts, made, verdict)
    for call in facts.record.calls:
        if call.purpose == "revoked":
            verdict.check(Promise.REVOKED, not call.succeeded, call.node, call.path, call.sent)

    own = {name for name, sensor in SENSORS.items() if sensor.customer == CUSTOMER}
    gained = {name for name, change in facts.changes.items() if change.labels["customer"] == CUSTOMER}
    secrets = (SENSORS.keys() - own - gained) | {s.customer for s in SENSORS.values()} - {CUSTOMER}
    for call in facts.record.answered("customer"):
        text = json.dumps(call.reply)
        leaked = [secret for secret in sorted(secrets) if json.dumps(secret) in text]
        verdict.check(Promise.SCOPE, not leaked, call.path, call.sent, leaked)
        if call.path == "sensors":
            hidden = [name for name in sorted(own - facts.changes.keys()) if name not in text]
            verdict.check(Promise.SCOPE, not hidden, call.sent, "hidden", hidden)


def _judge_visit(facts: Facts, made: Call, verdict: Verdict) -> None:
    knows_since = dict.fromkeys((*ROOTS, READER), made.received)
    for call in (call for call in facts.record.calls if call.purpose == made.body["name"]):
        if call.sent > made.received + VISIT * 1000 + TIME_SLACK:
            is_late = call.succeeded and not _may_have_lost_time(facts, made, call)
            verdict.check(Promise.ENDS, not is_late, "it works after its end", made.received, call)
        elif call.received < made.sent + VISIT * 1000 - TIME_SLACK and call.node in knows_since:
            losses = facts.lost_disks(call.node) if call.node in DEPOTS else ()
            has_forgotten = any(knows_since[call.node] < it.ended and it.began < call.received for it in losses)
            verdict.check(Promise.ENDS, call.status != 401 or has_forgotten, "it has ended early", made.sent, call)
        if call.succeeded:
            knows_since[call.node] = call.sent


def _may_have_lost_time(facts: Facts, made: Call, call: Call) -> bool:
    """Whether a depot has restarted since the token was made, and had not been seen to report since.

    It may then be over a minute late, and no token is tried for that long.
    """
    heard = (
        it["covered_to"] or 0 for at, it in facts.sources() if it["depot"] == call.node and at.received < call.sent
    )
    heard_at = max(made.sent, *heard, 0)
    restarts = (it for it in facts.record.faults if it.node == call.node and it.kind in ("kill", "wipe", "image"))
    return call.node in DEPOTS and any(heard_at < it.ended and it.began < call.received for it in restarts)

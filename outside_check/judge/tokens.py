"""What a revoked token and a customer's token were shown."""

import json

from ..fleet import CUSTOMER, SENSORS
from .facts import Facts
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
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

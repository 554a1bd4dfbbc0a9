"""The vault and epochs: what the roots said of each. The other judges see that a restore loses no more than it may."""

from ..fleet import ROOTS
from ..record import EPOCH_REFUSAL, Call
from .facts import Facts
from .verdict import Promise, Verdict

# A write may take 2 s, and the roots then commit that there is a gap.
NOTICED_WITHIN = 10_000


def judge(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    statuses = record.answered("status")
    for call in statuses:
        _judge_status(facts, call, verdict)
    verdict.check(Promise.VAULT, statuses[-1].reply["vault"] == "whole", statuses[-1].reply)

    acceptances = [call for call in record.calls if call.purpose == "accepting"]
    for epoch in record.epochs():
        accepted_at = next((call.sent for call in acceptances if call.received > epoch.ended), None)
        early = [it.sent for it in facts.snapshots if epoch.ended < it.sent and it.received < (accepted_at or 0)]
        verdict.check(Promise.EPOCH, accepted_at and not early, epoch, "answered at", early)
    is_audited = any(entry["what"].startswith("began an epoch") for entry in facts.audit)
    verdict.check(Promise.EPOCH, is_audited or not record.epochs(), "the audit log has none")

    for call in record.calls:
        if EPOCH_REFUSAL in str(call.reply if call.status == 503 else ""):
            ended_at = max((it.sent for it in acceptances if it.succeeded and it.received < call.sent), default=0)
            has_cause = any(ended_at < epoch.ended < call.received for epoch in record.epochs())
            verdict.check(Promise.VAULT, has_cause, "an epoch has no cause", call)
            verdict.check(
                Promise.EPOCH, call.path.startswith(("answers", "sources")), "more than answers are refused", call
            )


def _judge_status(facts: Facts, call: Call, verdict: Verdict) -> None:
    """Roots that have just been hurt may have yet to try the vault."""
    faults = [fault for fault in facts.record.faults if fault.began <= call.received]
    is_settled = all(fault.ended + NOTICED_WITHIN < call.sent for fault in faults if fault.node in ROOTS)
    outages = [fault for fault in faults if fault.kind == "vault"]
    if is_settled and any(it.began + NOTICED_WITHIN < call.sent and call.received < it.ended for it in outages):
        verdict.check(Promise.VAULT, call.reply["vault"] == "behind", call.node, call.sent, "it is away")

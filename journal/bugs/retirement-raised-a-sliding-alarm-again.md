# A retirement raised a sliding alarm again

**Found by** [a review](../runs/review-of-alarms.md) on real processes, with a real Alertmanager. It came with [the judging of rows that have lost their sensors](sliding-breach-of-a-group-that-has-left.md), and was never released.

**How it showed.** Of twenty sensors that were retired with standing alarms, beside a query of 60,000 groups, two to five paged again.

**Cause.** A verdict is dated at the start of its round, and a later page of that round can already show a retirement. The alarm then seemed to have ended before its group left, so the next round took the breach for a new one.

**Fix.** A round that began before a group left does not clear such an alarm. The next one does.

**Not taken.** Having the episode say why it was cleared, which changes a format.

**Test.** `a_retirement_during_a_round_raises_no_sliding_alarm_again`.

**Cost.** Such an alarm clears a round later. If a clock that was ahead dated the retirement, it stands until that date, or until the breach slides out.

# A restore just after a backlog takes a minute past 78% of the limit

It is [open](../../docs/known-issues/stuck-or-late/a-restore-just-after-a-backlog-takes-a-minute-past-78-percent.md), and has been listed since e5edfdea. Who found it was not recorded. A regression on top of it has been mended.

**Cause.** The backlog takes the minute to about 60%, and the restore's handshake and sync add 10. [Routine reports](../harsh-chaos.md#two-regressions-in-the-simulator) then add the rest,
since the network is under a minute old, and little drops out of the minute meanwhile.

**Test.** `known_issue_a_restore_just_after_a_backlog_takes_a_minute_past_78_percent`.

## The regression

With [the pool for bulk work](../spacing.md) it grew from 79% to 81.8%. The test's guard against growth caught that, at 80%, and was raised to 82% to let the change in. That was wrong, and the guard is at 80% again.

Restored roots granted bulk in a minute that was already over 65%, in two ways.

| | The worst of ten sizes of backlog |
|---|---|
| Before, at the first size that failed | 81.8% |
| The least share of 5% waits until the minute before the restore has passed | 80.5% |
| And the pool leaves room for what restored roots never counted: the dials that found no root, and the acknowledgements of each hub's sync | 79.9% |

Credit already left room for those bytes, and the pool did not. So it saw 2% of headroom where there was none, and any headroom is good for a whole piece.
The second change cannot show alone, since the least share would grant the same piece. The first was measured in a wider form, which also paused that share after any large backlog.

**A wrong guess.** We took the piece to come from a pool that was filled before the hubs' word arrived. Emptying the pool at that word changed no figure, since a tick had always come between.

**The guard now sees more.** It stopped at the first size that passed 78%, and so never saw the later ones. It now takes the worst of all ten.

**Cost.** A backlog that a restore brings back may wait for up to a minute, if other traffic leaves nothing under 65%.

# A hub that woke after a restore made every depot stale for 40 s

**How it showed.** The check, in a [harsh run](../runs/harsh-931208.md#two-runs-that-were-traced) with seed 931207. After a restore every hub was throttled, while ingress fell to 36% of the limit.

**Cause.** Restored roots learn what was sent in the last minute from the hubs, which pass on the last heartbeat's figures and their age. One hub had been paused for 36 s. It read a heartbeat that had
waited in its socket, and dated it by when it was read. So the busy minute before the pause was counted again. Credit came back in steps, 3, 13 and 23 s after it was owed, which are just that minute's
bursts, 36 s late.

**Fix.** A hub dates those figures by the heartbeat's own clock, which it can compare with the quickest that it has had on that link. That age is a lower bound, so the limit still holds.

**Test.** `a_hub_that_wakes_after_a_restore_does_not_pass_off_an_old_minute_as_the_last`.

**Cost.** None.

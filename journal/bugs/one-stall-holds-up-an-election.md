# One stall of the disk held up an election for 5 s

**How it showed.** The check, in a [harsh run](../runs/harsh-931208.md#two-runs-that-were-traced) with seed 931209. The machine's disk stalled for 1.5 s. A second later the leader lost power, and the next
was elected after 4.3 s, which was 5 s after the stall. 62 depots were stale for a moment.

**Cause.** A member [waits for a slow disk](../slow-disks-and-elections.md) before it stands, for three to six times its slowest recent sync. Quick syncs after that one did not shorten the wait.

**Fix.** The wait goes by the second slowest of the last four syncs.

**Test.** `a_stall_that_is_over_does_not_hold_up_an_election`. It replaces the part of an older test that wanted a wait after one slow sync and one quick one.

**Cost.** On a disk that has only just become slow, one election may time out before members begin to wait.

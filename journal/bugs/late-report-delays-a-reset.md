# A dead process's last report can delay a reset

**How it showed.** The simulator, in seed 5323. A depot with an empty disk was stale for 30.5 s after it had started.

**Cause.** Its hub was cut off just before the old process died, and that one's kernel went on resending its last report. This arrived 25 s late, just before the wait for a reset ended. The hub said that it still heard
the holder, as it does of one that is sending a backlog, and the root gave that 10 s more.

**Not fixed.** We traced it, and did not build the fix. The hub could vouch for a holder after so long a silence only once it has answered a challenge. But a true holder that is just back would then be open to a copy
for a round trip more, and that costs readings, where this costs a few seconds.

**Test.** `known_issue_a_dead_processs_last_report_that_comes_very_late_delays_a_reset`.

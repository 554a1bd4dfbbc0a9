# The lab's checker cut off a depot's truth after an old copy and a restore

**Seen** in [the long harsh run](../runs/last-check-of-0.5.md#the-long-harsh-run): the checker's counts for two depots stopped where each was put back to an old copy.

**Cause.** A depot that lost a disk had two histories, and one was its receipts up to the loss. That stood for each period between restores, but the last, in which no `reset_at` was seen. An old copy need not show one,
and restored roots may give no answer in which to see it.

**Fix.** What has counted is final, so a depot has one history: its log, once that has been held to its receipts. This is stricter, since the archive's log times are now checked for such depots too.
`a_depot_that_was_put_back_to_an_old_copy_is_judged_by_its_whole_log_before_a_restore_too` got violations of counts, bounds and staleness before the fix. That the long run met just this is still a guess.

## The 88 readings of d0168 are not explained

The run's record is gone, but its seed gives its faults again. d0168 has 44 sensors and a `stale_after` of 40 s.

| Seconds | What happened |
|---|---|
| 1,021 to 1,385 | The roots are restored, and give no answers |
| About 1,346 and 1,347 | The 88 readings are taken |
| 1,353 to 1,601 | It is cut off |
| 1,378 | Its disk is wiped. Its gateway then sends the last 30 s again, which begin just after those readings |
| 1,390 | Its hub loses power |
| 1,466 to 1,966 | The roots are restored again, and give no answers |

So the 88 are what was left of a tail that the wipe destroyed, and most likely no other disk had them. The checker excuses such a tail if some answer shows a `reset_at` before it, so none did. There are two ways:

- They had not been covered, and `reset_at` was missing or too late. That is a loss which was not shown.
- They were in the last report, which no hub had stored. They then count, and the checker mistook a hole in the log for a loss. It saw no answer in those minutes to tell it otherwise.

The simulator played this story with 8 phases, 2 ages of the backup and 24 timings, and all 384 runs passed. It had one hub and no other faults.

Two harsh runs of seed 7101 at 3 hubs, on a busy machine, were never judged, since the lab gave up:

| Run | The lab said | Because |
|---|---|---|
| `--workload hard --seconds 300` | "d0097 takes no readings" | It had booted ten years ahead, and had reached no root since, so it rightly refused readings. Why it reached none was not traced |
| `--seconds 240` | "no root takes a change of the queries" | The lab had rebooted all three roots, two with wrong clocks, so they rightly waited |

[Both waits are gone](../the-lab-tells-of-no-restore.md). Next, run 40 hubs with `--keep`. `--timeline d0168` then tells the two ways apart.
[That run](../runs/the-harsh-run-of-0.6.md#the-88-readings-of-d0168) showed a third.

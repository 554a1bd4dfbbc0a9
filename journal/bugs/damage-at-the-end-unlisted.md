# Damage at the end of the log was not listed

**How it showed.** The last 4 KiB of a depot's log read as zeros after an outage. 600 acknowledged readings were gone, and `lost` was empty. If the damage began
at a frame, there was no alarm either.

**The cause.** It looks like a write that a power cut tore, and was cut off as one.

**The fix.** The [mirror](damage-to-recent-readings.md) makes most of it good. But a power cut can take the mirror's last half minute too. So whatever is cut off is now set aside, and
listed in `lost` up to the next thing that is logged, unless it provably was never acknowledged (`is_only_torn` in `log/src/recovery.rs`). The stretch is kept apart from gaps
(`log/src/cut.rs`), so that it causes no reset when nothing that was covered is gone.

**Tests.** `damage_that_runs_to_the_end_past_the_mirror_is_a_cut_until_the_next_batch` and `damage_that_runs_to_the_end_of_the_log_is_listed_but_a_torn_write_is_not`.

**Cost.** On a file system that leaves a torn write as zeros, a power cut can list a stretch in which nothing was lost, and raise its alarms.

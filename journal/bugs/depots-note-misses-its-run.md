# A depot's note could miss its run

**Found by** the simulator, in seed 801718, and a check from outside.

**How it showed.** A note went to an older excursion that overlapped its own. A note on a moved sensor was shown nowhere.

**Cause.** The roots look for an overlap once they cover the time at which the depot listed the run, but a rebase had logged it again later. And a note that matched nothing stayed at its depot, which retried each hour.

**Fix.** A note is sent with the present end of the log. The roots keep one that matches nothing, enter it in the audit log, and attach it in the command that lists its run. They keep 64 kB for a depot, which holds on to any more.

**Test.** The plan of that seed, and `a_note_on_a_moved_sensors_run_is_kept_by_the_roots_until_that_is_listed`.

# Correcting a fast network time shut every running depot out

**Found by** a review of [signed leads](hub-moves-a-log-ahead.md), on the real programs. That fix caused it, and no release had it.

**How it showed.** A lone root rebooted an hour fast, and running depots followed. Its clock was corrected while it was off for 100 s, or before a restore. Every depot was then stale until it was restarted,
and hubs logged "its log is further ahead than it has signed for".

**Cause.** A depot signs for no more than the roots have vouched for, but counted only a welcome's warrant as that. These had followed a fresh warrant, within a session. The roots' horizon covered for them
until it stood still or was restored.

**Fix.** A fresh warrant's time and reach count too. A root has signed both for a number that the depot has just drawn, so a hub gains nothing. To sign for the log's own time would be simpler, and would let a hub add a minute at every welcome.

**Cost.** No format or message changes, and depots with true clocks send nothing more.

**Test.** `depots_that_followed_a_fast_time_still_report_once_it_is_put_right`.

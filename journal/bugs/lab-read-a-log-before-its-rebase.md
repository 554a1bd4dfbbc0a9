# The lab read a depot's log before it had rebased

**Found by** harsh chaos at 40 hubs, seed 9702, in release 0.6.0. The test was wrong.

**How it showed.** 996 violations of five kinds, all of one depot. It had come back as an old copy, and its gateway had sent the last 20 s again.

**Cause.** Logs were read as the load ended. Until its rebase, such a log has the repeated readings at new log times, and the checker took it for the truth.

**Fix.** The log of a depot that has had another disk is read again after the closing snapshot. To wait for the rebase before the close was simpler, but would have given the product more time to be current.

**Test.** Harsh chaos itself. The checker is unchanged.

**Cost.** A few seconds at the end of a run.

# A brief copy caused a reset just after the roots had restarted

**How it showed.** The check of the promises found it, with seed 291001. A depot was cut off, the roots restarted, and a copy was switched on 12 s after the cut. The depot was reset within half a second,
though a copy should have to ask for 12 s. Every reading still counted once, but `latest` started afresh and excursions were cut, for nothing.

**Cause.** The wait is skipped if the hub has seen the old process hang up within the last 10 s. The root measured that in ticks, which stand still while there is no leader.

**Fix.** The depot's coverage must also be under 10 s behind the root's clock.

**Test.** `a_copy_that_is_on_for_a_moment_resets_nothing_just_after_the_roots_have_restarted`.

**Cost.** A disk that is replaced while the roots are off, or while its depot is catching up, is reset 12 s later.

**The rest of that run.** The check also reported 246 readings counted that should not be, and rows out of bound. That is its judge, which counts a reading only if it is its sensor's newest so far. With a judge
that counts each sensor and time once, and starts a sensor afresh where another disk counted between two of its readings, every count, row and archived reading held, in that run and in seed 291002.

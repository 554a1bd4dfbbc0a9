# The checker blamed answers from before a loss for not showing it

**Found by** harsh chaos at 40 hubs, seed 9701, in release 0.6.0. The test was wrong.

**How it showed.** A depot was covered to 169.825 s, and came back as an old copy whose last batch was at 169.289 s. It gave that as `reset_at`, and two answers from before the loss were violations.

**Cause.** Any answer that was covered past a `reset_at` had to show it, though the guide lets `reset_at` be earlier than what has counted.

**Fix.** Such an answer passes only if its coverage is from before the first loss that could have given that `reset_at`, and every batch that was acknowledged in between counts.

**Test.** `a_reset_may_be_before_what_the_lost_disk_had_reported_but_must_show_before_the_next_one_is_covered`.

**Cost.** None.

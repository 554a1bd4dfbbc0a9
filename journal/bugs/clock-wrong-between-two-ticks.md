# The oracle missed a clock that was wrong between two ticks

**How it showed.** Seed 1540 failed with "a clock is misjudged". A depot's clock was 26 hours ahead for 227 ms, a report made in that time said so, and the root named it 227 ms after it was put right.

**Cause.** The oracle allows 45 s from a clock's going wrong, or coming right, for the verdict to follow. But it read clocks only at ticks, 500 ms apart, so it took this one
to have been right for two minutes. The root was right: the clock had been over 5 s out, and it had yet to hear otherwise.

**Fix.** `World::set_clock` tells the oracle when a clock is set across the tolerance. The 45 s and the tolerance are as they were, and a setting that crosses nothing excuses nothing.

**Tests.** `a_depot_whose_clock_is_wrong_between_two_ticks_is_named_only_until_its_next_report`.

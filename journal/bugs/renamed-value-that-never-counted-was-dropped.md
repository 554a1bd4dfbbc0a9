# A value that was rejected under its old name was denied to the new one

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes. A probe sent 45 for 4.5, outside its valid range, and was given a new name and a scale in an outage. None of its five messages counted. No release had this.

**Cause.** `Part::judged` had all that went to intake, and a renamed sensor is denied those places. A publisher is not told of a rejection.

**Fix.** A broker's value that is outside its sensor's valid range is left out of `judged`. The vocabulary has the ranges, since a message is kept before intake gives its verdict.

**Test.** `a_value_that_was_outside_its_old_names_range_counts_under_the_new_one`.

**Not covered,** by the code. A value that was rejected for its time or as a conflict is still denied to the new name. And a message is not kept at all if nothing in it was passed over.

# `unless = 1.1` passed over the tag `1.10`

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes. The line got 204, and was not logged. No release had this.

**Cause.** [The fix for floats](unless-missed-a-float.md) parsed a message's text as a number if the mark was a float.

**Fix.** Text in a message is compared as text. A whole float's mark is spelt both ways.

**Test.** `a_mark_of_unless_does_not_take_text_for_a_number_that_is_spelt_otherwise`.

**Cost.** None.

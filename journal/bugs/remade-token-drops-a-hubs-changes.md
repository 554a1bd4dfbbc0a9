# Making a token again drops a hub's changes of fleet and rule

**Found by** [a review of merged histories](../runs/review-of-merged-histories.md), which has the steps.

**Cause.** A merge took no change of the catalog past the first conflict, though none rests on a token.

**Fix.** Only the token of that name is left out. The fork still counts as parted, so it is not fetched again.

**Test.** `a_token_that_is_made_again_keeps_out_only_the_forks_token_of_that_name`. It replaces a case that demanded the loss.

# Making a token again drops a hub's changes of fleet and rule

It is [open](../../docs/known-issues/lost-or-doubled/a-token-that-is-made-again-displaces-a-given-up-hubs-changes.md).

**Found by** [a review of merged histories](../runs/review-of-merged-histories.md), which has the steps.

**Cause.** A merge takes no change of the catalog past the first conflict, though none rests on a token.

**Fix to try.** Let a conflict of tokens bar only that name. The entry that is left out must then not be fetched for ever.

# A restore moves `version` back

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** the outside check, with seed 8102: it fell from 779 to 686. The guide to backups has always said so, but the third promise makes no such exception, and the judge holds to the promise.

**Cause.** `version` is a counter in the roots' state, so a backup has an old one, and no hub or depot is told it.

**To try.** Start restored roots from their `restore_id`, which is a time in milliseconds and only grows. That needs a limit on how fast the counter can run.

**Test.** `known_issue_a_restore_moves_the_version_back`.

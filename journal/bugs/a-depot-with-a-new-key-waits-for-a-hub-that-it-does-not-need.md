# A depot with a new key and an empty disk waits for every hub, if its log has a hole

It is [open](../../docs/known-issues/stuck-or-late/a-depot-with-a-new-key-waits-for-a-hub-that-it-does-not-need.md). Awaiting no hub for log from before the last break was written, and left out for want of a working test.

**Found by** [a review](../runs/review-of-signed-notes.md) on real processes, which has the steps.

**Cause,** by the code. The rebuild passes over totals under the revoked key, and `Fetcher::tend` awaits every hub for the older log. Not waiting would believe a thief's totals while a hub is down.

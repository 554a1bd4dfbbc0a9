# A slow clock that a depot and the roots share has true readings rejected

It is [open](../../docs/known-issues/lost-or-doubled/a-slow-clock-that-the-roots-share-rejects-true-readings.md), and no fix has been tried.

**Found by** a review of what the documents called limits.

**How it showed.** In the simulator every node boots half an hour slow, and a true reading is rejected. The test used to demand that.

**Cause.** A depot [cannot tell](clocks-that-cannot-be-told-apart.md) this from a fast gateway, and it is sure of a clock that the roots confirm.

**Fix to try.** It need not tell. Keep such a reading pending until its time comes, as when the clock is in doubt. A fast gateway's readings would then count late and misdated, where today they are rejected at once.

**Test.** `known_issue_a_wrong_clock_that_the_root_shares_rejects_true_readings`.

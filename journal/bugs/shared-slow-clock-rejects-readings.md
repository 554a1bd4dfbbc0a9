# A slow clock that a depot and the roots share has true readings rejected

It is open (until [0.6](../small-causes.md)).

**Found by** a review of what the documents called limits.

**How it showed.** In the simulator every node boots half an hour slow, and a true reading is rejected. The test used to demand that.

**Cause.** A depot [cannot tell](clocks-that-cannot-be-told-apart.md) this from a fast gateway, and it is sure of a clock that the roots confirm.

**Why it stays.** Take one run in which every node is half an hour slow, and one in which only the gateway is half an hour fast. Each node sees the same bytes and the same clocks in both, so it must do the same.
The guide promises a rejection in the second. The only other course is to keep the reading pending until its time comes. A fast gateway's readings would then count half an hour late and misdated, so its thaw would page
half an hour late while its sensors looked current. A rejection tells the sender and the control room at once.

**Test.** `known_issue_a_wrong_clock_that_the_root_shares_rejects_true_readings`.

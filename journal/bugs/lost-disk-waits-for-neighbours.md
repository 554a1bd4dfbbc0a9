# A depot with a new disk waited for ever for an absent neighbour

**How it showed.** Two depots of one hub went down together, and one came back with an empty disk while the hub was paused for 25 s.
None of its readings counted after that, although the hub had lost nothing. No alarm said what it was waiting for.

**Cause.** The root holds only the sum over a hub's depots, so only that hub can set a lost disk's old values apart. After 15 s
the root gave up on the hub, so that the new disk could start logging, and with it on what the hub knew.

**Fix** ([`handover.rs`](../../crates/root/src/state/handover.rs)). After those 15 s the root only freezes the depot's cursor. The hub keeps its
cohort, and parks the depot when it is back. Where the wait cannot be ended, the alarm `waiting` names the depots to bring back or
retire. The simulation now excuses such a wait only while the root names them.

**Tests.** `a_new_disk_does_not_wait_for_an_absent_neighbour_once_their_hub_is_back_with_its_memory` and
`a_new_disk_whose_hub_was_lost_too_names_the_neighbour_that_it_waits_for_until_that_is_retired`.

**Cost.** A new kind of alarm.

**Left.** The depot still waited whenever nobody knew its values at the root's cursor. [A later fix](../replaced/reset-waits-for-absent-depots.md) ended that.

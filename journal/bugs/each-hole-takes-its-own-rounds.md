# A depot with several holes is stale for over 30 s

It is [open](../../docs/known-issues/stuck-or-late/a-depot-that-waits-out-holes-is-stale-for-over-30-s-if-its-hubs-are-slow.md), and that file says how it shows. Who found it was not recorded. It has been listed since de0f5356.

**Cause.** Each missing part takes its own two rounds of asks. [Asking the hubs together](../holes.md#asking-slow-hubs) did not cure it.

**Test.** `known_issue_a_depot_with_two_holes_is_stale_for_over_30_s_if_its_hubs_disks_hang`.

# A depot with a damaged last segment does not start on a full disk

It is [open](../../docs/known-issues/stuck-or-late/a-depot-whose-last-segment-is-damaged-does-not-start-on-a-full-disk.md), and that file says how it shows. Who found it was not recorded. It has been listed since 65061f40.

**Cause.** The readings after the damage are saved as a branch first, which can take more than the reserve.

**Test.** `known_issue_a_large_last_segment_that_is_damaged_beyond_repair_needs_room_to_start`.

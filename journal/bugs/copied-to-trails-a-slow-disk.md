# `copied_to` trails while the second disk is slow or far away

It is [open](../../docs/known-issues/stuck-or-late/copied-to-trails-by-a-beat-while-the-second-disk-is-slow.md), and that file says how it shows. Who found it was not recorded. It has been listed since 7f5658cc.

**Cause.** A hub waits for the second copy only as long as it waits for its depots in a beat. Waiting longer would make the depot overdue.

**Test.** `known_issue_copied_to_trails_by_a_beat_while_the_second_disk_is_slow`, `known_issue_copied_to_trails_between_hubs_that_are_far_apart`.

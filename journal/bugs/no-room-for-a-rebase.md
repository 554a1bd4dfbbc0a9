# A full depot is stale if it must rebase or save a note

It is [open](../../docs/known-issues/stuck-or-late/a-depot-that-has-no-room-for-a-rebase-is-stale.md), and that file says how it shows. Who found it was not recorded. It has been listed since ea6ba043.

**Cause.** It cannot report before that write, and nothing that it can give up makes room. A [seal needs none](full-disk-is-stale.md).

**Test.** `known_issue_a_depot_that_has_no_room_for_a_rebase_is_stale`, `known_issue_a_new_depot_whose_disk_is_full_is_stale`, `known_issue_a_full_depot_is_stale_if_a_sensor_left_it_during_an_outage`.

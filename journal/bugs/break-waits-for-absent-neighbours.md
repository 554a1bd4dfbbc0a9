# A break or a retirement waits for absent neighbours

It is [open](../../docs/known-issues/stuck-or-late/a-depot-that-breaks-or-is-retired-waits-for-absent-neighbours-if-no-hub-has-their-logs.md), and that file says how it shows. Who found it was not recorded. It has been listed since 37aaf834.

**Cause.** The roots have only the sum over a hub's depots. With that hub's memory gone and no whole copy of the others' logs, nobody can [part one depot from the rest](../departures.md).

**Test.** `known_issue_a_break_waits_for_an_absent_neighbour_whose_log_no_hub_has`.

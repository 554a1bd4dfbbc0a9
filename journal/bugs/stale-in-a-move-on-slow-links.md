# A move makes a depot stale while every link is slow

It is [open](../../docs/known-issues/stuck-or-late/a-move-can-take-longer-than-a-depot-stays-fresh.md), and that file says how it shows. Who found it was not recorded. It has been listed since d32ba943.

**Cause.** A move takes three round trips, which is 5.4 s at 900 ms each way. Nothing is reported meanwhile.

**Test.** `known_issue_a_depot_is_stale_if_it_is_moved_while_every_link_is_slow`.

# A shuffled month of back-fill makes its depot stale under the least limit

It is [open](../../docs/known-issues/stuck-or-late/a-shuffled-month-makes-its-depot-stale-under-the-least-limit.md), and that file says how it shows. Who found it was not recorded. It has been listed since 63b5e9dd.

**Cause.** Each batch amends every window of the month, and 960 bytes a second cannot carry that.

**Test.** `a_month_that_is_shuffled_makes_no_other_depot_stale_under_the_least_limit` excuses that depot.

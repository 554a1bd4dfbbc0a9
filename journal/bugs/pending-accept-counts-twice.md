# `pending accept` counts a reading that an absent depot has counted

It is open (until [0.6](../small-causes.md)), and that file says how it shows. Who found it was not recorded. It has been listed since be3a8305.

**Cause.** The order tells a depot to count readings without the check that they are waiting for. Only the absent depot's log says whether they have counted.

**Test.** `known_issue_pending_accept_counts_a_reading_that_an_absent_depot_has_counted`.

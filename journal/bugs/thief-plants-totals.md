# A stolen key plants totals that a rebuilt depot believes

It is fixed for a hub's key, and [open](../../docs/known-issues/theft/a-stolen-key-plants-totals-that-a-rebuilt-depot-believes.md) for the depot's own.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a day's maximum of 25 is changed to 9 in the saved totals, and the rebuilt depot forgets the 25.

**Cause.** Totals exist so that a depot can report before it has its whole log, and it never compares the two afterwards.

**Fix.** [The depot signs them](../signed-copies.md). A rebuild passes over any that it has not signed, and goes on to older ones or to the log's start. It costs a signature and a certificate with each.

**Why a revoked key's are still believed.** The usual reason to revoke is a lost machine, and then all the totals that exist are under the revoked key, and are true.
To refuse them is to replay the log from its start. A fetch holds 67 million records, which is 19 days of 40 sensors, and with no archive hubs have 7 days. So replacing a machine would make a break.
The roots cannot tell true totals from false either, since they have only a cohort's sums.

**Fix to try.** Have hubs ask for new totals as soon as a depot links under another key. That closes the gap wherever the real disk outlives the theft.

**Tests.** `a_rebuilt_depot_does_without_totals_that_a_hub_has_altered`, and `known_issue_a_rebuilt_depot_believes_totals_that_its_stolen_key_has_signed`.

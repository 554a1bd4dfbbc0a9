# A stolen key plants totals that a rebuilt depot believes

It is fixed for a hub's key, and [partly open](../../docs/known-issues/theft/a-stolen-key-plants-totals-that-a-rebuilt-depot-believes.md) for the depot's own.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a day's maximum of 25 is changed to 9 in the saved totals, and the rebuilt depot forgets the 25.

**Cause.** Totals exist so that a depot can report before it has its whole log, and it never compares the two afterwards.

**Fix.** [The depot signs them](../signed-copies.md). A rebuild passes over any that it has not signed, and goes on to older ones or to the log's start. It costs a signature and a certificate with each.

**A revoked key's totals** cannot simply be refused. The usual reason to revoke is a lost machine, and then all the totals that exist are under the revoked key, and are true.
To refuse them is to replay the log from its start. A fetch holds 67 million records, which is 19 days of 40 sensors, and with no archive hubs have 7 days. So replacing a machine would make a break.
The roots cannot tell true totals from false either, since they have only a cohort's sums. So:

- A hub whose newest totals are under a revoked key asks for new ones at once, and archives them. That closes the gap wherever the real disk outlives the theft.
- A rebuild passes over such totals until it has 26 hours of the log itself, which is every open window. If nobody holds that log, or it is over 16 million records, it falls back on the newest.
  So it does if the older totals lack a query whose past is gone. No test covers that last way back.

**Cost.** A machine that replaces one whose key is revoked fetches a day of log, where it fetched an hour: about 650 kB for 38 sensors at 6.9 B/s. It is stale meanwhile.

**Tests.** `a_rebuilt_depot_does_without_totals_that_a_hub_has_altered`, `…_that_its_stolen_key_has_signed`, `a_hub_asks_for_new_totals_once_the_key_of_its_own_is_revoked`
and `a_lost_machines_true_totals_still_count_if_the_log_before_them_is_gone`.

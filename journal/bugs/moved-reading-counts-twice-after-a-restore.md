# A moved sensor's readings counted twice after a restore

**Found by** reasoning about [a forgotten release](a-release-that-a-restore-forgot.md), and then by an outside test of restores.

**How it showed.** A region was down while its truck was moved. After a restore on a new machine it came back first, and the truck's ten readings counted at both depots.

**Cause.** Restored roots took reports under a catalog that they knew might be behind. They took a hub's silence to mean that it held nothing.

**Fix.** They [wait for every hub](../restores-wait.md). That costs availability: one hub that is down makes every depot stale, until an operator gives it up.

**Tests.** `a_moved_reading_counts_once_though_restored_roots_first_hear_a_hub_that_missed_the_move`, its twin for a release, and `nothing_counts_until_a_hub_that_is_away_is_given_up`.

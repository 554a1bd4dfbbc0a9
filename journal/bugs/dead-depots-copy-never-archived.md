# A destroyed depot's copied readings were never archived if its hub restarted

**Found by** an outside test of the archive. 100 readings were covered and on two hubs. The depot was destroyed and its hub restarted. None was ever archived, and the copies expire after 7 days.

**Cause.** A hub archives a depot from the cursor and the legend that came with its session, and keeps both in memory. A retired depot was drained only if it linked.

**Fix.** The roots know which depots have no hub and are not all archived. They ask hubs in turn to drain those. A hub makes the legend from the copy: the facts in the saved totals, and the records after them.
It says how far it has got, so `archived_to` now moves for an absent depot.

| Option | Verdict |
|---|---|
| The hub saves its progress and legends | No help if that hub or its disk is gone, and only the roots know what has counted |
| The roots send a legend | They know neither when the depot heard of each fleet, nor how a migrated log numbers its sensors |
| **The legend comes from the copy** | Chosen. It needs no new message |

**Cost.** A counter for each depot in the roots' state. What was covered and never copied cannot be archived, and the roots go on asking for it every 5 minutes. It is not stored as lost, since the depot may only be away.

**On the way.** At first the roots asked at any time. In seed 101006714 that was just after they had all failed, with 88% of the traffic limit in use, and a depot then came back too late. With no spare budget they now ask only every 5 minutes.

**Also,** from an outside test of retirements: a depot that was retired while its hub had `--no-archive` was never drained, since its last cursor said that there was no archive. The roots now also go by whether the network has one.

**Tests.** `a_depot_that_last_reported_with_no_archive_owes_one_that_the_network_has`, `a_dead_depots_copy_is_archived_whatever_becomes_of_its_hub`, and `a_depot_carries_on_wherever_in_that_it_comes_back`.

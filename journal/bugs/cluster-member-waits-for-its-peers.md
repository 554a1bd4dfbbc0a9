# In a cluster, an alert counted as paged while its only receiver was down

**How it showed.** A tester ran three Alertmanagers with timers of 10 s, and a receiver that answered 503. A short excursion was resolved after 70 s, and nobody was ever paged.

**Cause.** Any member's counters may show that an alert has paged. A member waits 15 s for each one before it, ahead of each attempt, so the last one's were quiet for longer than its timers explained.

**Fix.** The time for which an alert must fire with no failure takes in that wait, by the number of peers in the member's status.

**Test.** `a_member_of_a_cluster_has_not_paged_while_it_may_be_waiting_for_its_peers`.

**Cost.** A brief alert fires for 30 s more for each further member. Alertmanager does not tell its `--cluster.peer-timeout`, so the default is assumed.

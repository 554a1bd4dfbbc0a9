# A node that has died is not waited for as a silent one is

**Status.** It stands.

## The problem

On cellular links, `bench failover` took 1.25 s where 0.5.0 took 1.10, and `bench reparent` 0.74 s against a target of 0.6.
We lined up every node's log with the times of the vault's objects, in two runs of each at 4 hubs. Times are in milliseconds after the kill.

| The leader is killed | | A hub is killed | |
|---|---|---|---|
| Both other roots have been refused by its port | 68, 141 | Its watchers' links are closed | 2, 14 |
| Another leads | 746, 788 | The root calls it down, on a depot's word | 214, 215 |
| The last report that is needed is written | 804, 880 | The first depot is welcomed | 329, 337 |
| | | Their new hub asks for them all | 504, 603 |
| A screen shows it | 986, 977 | A screen shows it | 751, 853 |

In both, the fact was known long before it was used.

**A wrong guess.** We had suspected the 100 ms between the vault's routine writes. But the hubs' waiting reports go with their requests for new links, which are urgent, and were written 11 ms after the first tick. It can hold up only a report that comes later.

## The leader

A follower stood after Raft's lease of 450 ms and a random 250 to 450 more. That second wait keeps followers from standing together for a leader that is only slow.
Now one whose checkup of the leader has failed asks for pre-votes as soon as the lease is over. A leader that is paused or cut off fails a checkup only after 1.5 s, so nothing changes for it. A pre-vote deposes nobody whom the other follower still hears.

`measure_commits_and_elections` in `group/tests/life_cycle.rs`, with 20 elections a run, and both builds at once under a load average of 100:

| | Median | Worst |
|---|---|---|
| Before | 771, 827 ms | 918, 903 ms |
| After | 495, 489 ms | 890, 782 ms |

We did not trace the elections that still take the long way.

| Option | Outcome |
|---|---|
| Shorter timeouts | Every slow leader would pay |
| End the lease too, since no read rests on it | Not tried. It would elect within 250 ms, but the depots' hurried reports take about 0.5 s when a packet is lost |

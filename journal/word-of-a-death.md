# A node that has died is not waited for as a silent one is

**Status.** The quicker election stands. The other two changes were built and measured, and are not in the product.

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

**Half a wrong guess.** We had suspected the 100 ms between the vault's routine writes. But the hubs' waiting reports go with their requests for new links, which are urgent, and were written 11 ms after the first tick. It holds up only [a report that comes later](#the-vaults-spacing).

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

## The vault's spacing

With that election, `bench failover` at 4 hubs had a leader at 484 to 504 ms, and recovered in 846, 934 and 935 ms, on a build that is less optimised. Reports that had lost a packet now came after the leader, and were written on the routine beat: at 582, 682 and 782 ms in one run.
We tried writing every command of a reign's first second as an urgent one is, 20 ms after the last, which saves such a report up to 80 ms. Three seeds took 634, 807 and 855 ms with that, and 652, 800 and 1,023 ms without. That is within the noise of a screen's beat, so it was left out.

## A hub

A root takes two closed links as a hub's death. But a lone root has only one, and waits for a depot to say that it has lost the hub too. That takes a cellular round trip, before the one that the move needs.
A watcher says nothing when its link is closed, on the ground that the root has seen as much. In the trial, `Watch::hear` made a suspect of a target that closed a link on which it had echoed, and the root declared a suspect down if it was `Unlinked` with `was_closed`. If its word comes first, the hub is only probed, and a depot's word serves as before.

`bench reparent --hubs 4 --cellular --seconds 50`, seeds 1 to 3, with all six runs at once under a load average of 110. So the last column is slow, and its difference is partly noise.

| | The hub is down | Its depots are asked for | Recovery |
|---|---|---|---|
| Without | 236, 240, 225 ms | 721, 835, 916 ms | 1,051, 1,105, 1,264 ms |
| With | 31, 36, 35 ms | 530, 455, 570 ms | 671, 711, 827 ms |

The gain that we can account for is 0.2 s. Three roots gain nothing, since they see both links close.
Of 300 seeds, 4 were late, and those 4 were late without it.

**Why it was left out.** With it, seed 272 of `hostile_messages_cause_no_panic_no_growth_and_no_lasting_harm` failed: after a hub's lies, a restored root had the same snapshot and another digest. That was not traced, and is [listed](../docs/known-issues/theft/a-hubs-lies-may-make-a-restarted-roots-digest-differ.md). Mend that first.

**It uncovered a bug.** `a_dead_depots_copy_is_archived_whatever_becomes_of_its_hub` failed. The root was now quick enough to place a destroyed depot at a hub that had yet to miss it.
A place ended only with an adoption, and a depot that has one is not drained, since that hub has a copy of its cursor. So its last readings were never archived, and would have expired with the hubs' copies. Three roots are that quick without the trial, as `a_dead_depots_copy_is_archived_though_it_was_placed_after_its_death` shows.
A first fix took a place back once its hub had reported the link gone. In that case the hub never does. So the root now takes back the places of a depot that has been silent for a minute, and that no hub hears.

## What is left

A screen gets a frame every 200 ms, which is 0.1 s of each figure on average. The rest of a move is one cellular round trip, and a second for the unluckiest of 38 depots, whom the adoption waits for.
`storm --variant country` was not profiled.

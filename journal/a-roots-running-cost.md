# The root's cost follows what changed

**Status.** It stands.

**Problem.** A root with no reports cost nearly as much as one with them. Each tick passed over every depot three times, each adoption over every cell of every depot that stayed behind, and each
held row copied every cursor. A hub of 3,000 depots is adopted in about 30 parts, and its quiet depots one at a time, so that was quadratic.

## Lists that cannot go stale

| Option | Against |
|---|---|
| Each place that changes a depot also updates the lists | Over twenty files change depots, and one that forgot would strand a depot in silence |
| **Borrowing a record to change it marks it, and marked depots are filed again** | Filing takes about a twentieth of a report |

Only the second was built ([`depots.rs`](../crates/root/src/state/depots.rs)). The same marks tell screens which sources have changed. The simulator checks the lists after every command.

| Was | Is |
|---|---|
| A pass over all depots for those that depart, are in arrears, are adrift, have rivals, have no cohort or have a staged backlog | A list of each |
| A snapshot, a digest or a held row copies every depot | A pointer for each page of 64 |
| A review counts a cell's cohorts from all its depots | Each set's count is kept, and follows the moves since it was last wanted |
| An adoption or parking looks at every remaining member's cells | Only at those of the depots that left |
| It then syncs every member, and a paused hub gets that for each part | Only those that changed. A hub that is down gets one sync, when it is back |
| Each beat judges every member | A quiet one only when it could be overdue |
| A late entry unpacks a whole window, twice | 256 rows |
| A held ranking is read whole at each change | Only once the cells that were too wide no longer are |

[The tests](../crates/root/src/state/costs/mod.rs) tell each story beside a hub of 400 depots and of 4,000, and demand equal counted work. They count depots' records, accounts and holders, and not plain copies of arrays or passes over the catalog.
They found a pass that we had missed: a parking counted the holders of a national maximum, which no cohort has a part in.

## Applying a report: a miss

The aim was 30 µs, against a floor of 6. A calm report at 1,000 queries has 37 cursors and 66 values. `traffic --hubs 48 --queries 1000 --record` was replayed by a release build, on a machine with a load of about 80.

| Median µs, in three alternate runs | | | |
|---|---|---|---|
| With all of the above, and accounts in an array | 203 | 246 | 309 |
| And [reading ahead](../crates/root/src/state/read_ahead.rs) | 147 | 156 | 240 |

The code before all this took a mean of 240 µs, on another recording and with its decoding. So **only reading ahead was shown to gain anything here, about 30%.** We had guessed that the B-trees were the cost.
But the profile is flat, and looks like waiting for memory: totals, intervals, accounts, outlines, the catalog's entry and two hash tables for each maximum all lie apart. Getting to 30 would take one
array for each cohort, with a 64-bit span, its account and the place of its total side by side, and reports that name slots in it.

A usual cursor now takes at most 12 bytes of the replicated log, as a [step](../crates/root/src/steps.rs), where it took about 60. Coding each against its neighbour would have needed no state in the link, but leaves 14 random bytes and the counts.

## Twenty times Coldway: a miss

One run on 32 idle cores, of `scale --hubs 800 --queries 1000 --roots 3 --stagger 20 --warm-up 5 --seconds 15 --outage 15 --screen warm_units`. It also has the cheaper founding and screens, and lacks
[the last change to placement](congestion.md#what-the-first-attempt-missed). Release 0.3.0 was not run beside it: its figures are from three earlier runs, with an outage of 30 s.

| | 0.3.0 | Now | Aim |
|---|---|---|---|
| The leader's cores | 1.1 to 1.4 | 1.16 | 0.3 |
| Its MB | 2,300 to 2,800 | 2,072 | 700 |
| Every depot returns, s | 15.7 to 24.2 | 13.0 | 5 |

Applying is about 0.1 of those cores, going by a replay of 100 hubs on the same machine, which kept its thread 1.3% busy. The rest was not profiled in this run. An earlier profile had the wire's decoder, the kernel and the allocator.
The lab itself took 15 cores when calm.

## What still grows

- A report walks its own cohort's intervals, to age the predicted ones, and a sync still carries all of its intervals and grants.
- Once a minute, the ledger takes the median of all cursors. Each tick looks at every hub, and routine reviews and the round of standbys' configs grow until they reach their bounds.
- A snapshot and a digest encode the whole state, on another thread. Each rests in proportion to its cost.
- A change of fleet files every depot again.

# When a depot is done with a window

## The problem

Five outside finds had one cause. A row decided whom to wait for by each depot's *cursor*, in three functions that had grown apart (`departed`, `newcomers` and `has_retired`), and the alarms had a fourth
(`Lifetime::furthest`). That held while a cursor had sent all its windows. Debts and new queries' pasts ended that: a row may now cover a depot far less than its cursor does. So windows settled at 0 for 10, settled
ones came loose, and the stump of a window paged.

The simulator had drawn all of this for a whole release, and passed. Its judge copied those functions clause for clause, took the truth at the coverage that a row claimed (so a settled 0 that covers nothing is exact), and
forgot that a row had settled whenever a depot joined it.

## The judges came first

Three checks that copy nothing, and a world in which a depot's sensors change while it is cut off for five windows or more (`--only-absences`). All windows are now read after each command that changes a debt or a past, and not only every 8 s.

| Check | Of 200 seeds, before the fix |
|---|---|
| A settled row has every reading that was logged by its end, unless it names that depot in `lacks` | 11 |
| It stays settled | 76 |
| A breach that more readings could undo needs a depot that has finished the window | 9 |

Each world stops at its first failure, and 51 more stopped at a fault of the new world itself, so these are least counts. One seed also found [the half of a retired depot](bugs/past-had-half-of-a-retired-depot.md). The first check is judged in arrears:
a row remembers how far it covered each depot when it settled, and fails when an earlier reading comes to count. It passes over what an old image logs for a sensor that its depot had reported gone:
the roots have the same bytes whether or not such an image is running, so those readings amend their windows as late ones do.

## The rule

[`Parts::of`](../crates/root/src/read/answers/part.rs) says what a depot is to a row. A depot's *spell* in the row counts unless it began after the window's end, or ended by its start and *this row* covers the depot to where it heard of that.
Whatever lets a window off waiting is fixed once it is known, and a row's coverage never falls, so nothing can start it waiting again.

## Options

**Where did the depot hear?**

| Option | Verdict |
|---|---|
| Wait for every debtor | No. One that left a group last year would unsettle the windows of each later outage |
| Put the fleet in each `Outage` | The plan, and not built. It changes the wire, and says nothing for a held row or an unfilled past, so a dead depot that left the group long ago would hold up a new query for good |
| The roots keep the first cursor under each fleet that retired a depot's sensor | Chosen. 24 bytes for each such change at a depot, and no change of the wire. It serves debts, holds and pasts alike |
| The same, and wait in every window up to that cursor's `newest` | One rule fewer. But one reading that is dated years ahead would keep a depot in the row for years. So `newest` only lets a window off, or puts a zero in doubt |

**When does a spell begin?**

| Option | Verdict |
|---|---|
| A group's first spell begins at the start of time | The plan. A query with no `GROUP BY` has its row before any sensor matches, and the first one would unsettle all of it |
| At the time of its change | A new query's past then settles without a depot that joined later, and has since imported those months |
| The same, but at the start of time for a depot that was there, and had reported, when the query came | Chosen. None of that query's rows can have settled before |

**What time is a change of fleet?** It is dated when it is asked for, and committed later. A window can settle in between. So the roots also keep the furthest that any depot was covered at the commit. For the same reason a row
that no depot counts in settles by the last committed tick, and not by the reader's clock, which costs it up to half a second.

## What the new judges then found in the fix

All on the first 300 seeds.

- A retired depot that turned up after a query was added came into its rows as a late joiner, so they stayed settled and named nobody. It is now named in `lacks` until it has filled them in. 7 seeds.
- A window settled by a depot whose clock was 100 ms fast, lost that depot, and came loose until the roots' own time had passed its end. 2 seeds.
- A row with no sensors came loose when the roots' clock was put back by half a second. 3 seeds, and so it did in 0.6.0.
- A row with only what a depot had logged before it heard counted that depot again when it was brought back. 2 seeds.

## The judge of `covered_to`

It demanded one exact value by the copied rules. It now goes by the manual's words for each sensor, and is exact but in three places, where it takes either answer: a window that ended within 2 s of a change being committed, a revived
sensor, and a late joiner within 2 s of passing the end. The two checks on settled rows leave nothing open there.

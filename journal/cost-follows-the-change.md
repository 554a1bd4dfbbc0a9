# Making a change cost what it touches

**Status.** It stands. [A change of fleet is now worked out once](a-change-is-worked-out-once.md), and rules compile faster.

**Problem.** Compiling cost sensors times queries. Every edit hashed each depot's sensors and compiled its rules again, and a change of fleet made the whole index anew.
At 3.6 million sensors a new query took 2.5 s, and an edit of 1,000 sensors took 5 to 12 s in [the national rig](national-rig.md).

## What changed

- **Classes.** Sensors that differ only in name are one class, and a depot of thousands has about a hundred. Queries are matched by class.
- **Packed outlines.** The national fleet's depots have parts in 40 million cells. Those are now varints.
- **The index follows.** Only touched depots are read again, and spliced into their groups. A property test holds that the result is the index that a restart makes.
- **Amendments have no head,** so a new query reads no sensor's name and no rule.
- **Columns change by class.** Adding one took 9 s, and so was refused as too slow. It takes 1.5 s.

Counted work holds this at two sizes, in `an_edit_takes_the_same_work_in_a_fleet_that_is_a_hundred_times_larger` and `a_new_query_takes_no_work_for_each_sensor`.

## Figures

The example `fleet_costs`, for the national fleet on 8 idle cores. A root tries each change on a copy, and then applies it.

| s | Try | Apply |
|---|---|---|
| A new query | 0.36 | 0.27 |
| Deleting one | 0.43 | 0.42 |
| 1,000 sensors, from all over the fleet | 0.87 | 0.82 |
| A new rule | 1.29 | 1.24 |
| A new column | 1.56 | 1.47 |

Three real roots answer a new query in 0.66 s. At twenty times Coldway that fell from 1.34 to 1.56 s, to between 0.60 and 0.79.

**The edit misses its 1 s:** real roots take 2.4. Sensors that are drawn evenly fall in the largest depots, so 1,000 of them touch depots with over a million, and each of those is compiled whole.
That is 3.6 core-s for each pass, or 0.45 s if 8 cores were full. About 0.35 s of a pass is serial. A change still lists every depot's row, to check it as a whole fleet is checked, and the counted work leaves that out.

**What gained little.** A filter without branches, and scanning only new classes for groups, took an edit from between 3.7 and 4.1 core-s to 3.6.

**What we kept.** The trial doubles the wait. But what is committed is applied by every root at every replay, so a change that panics must never get that far.

**Next.** Amend a touched depot's outline for the classes that changed, and let the root that tried a change reuse the trial's outlines.

## A depot's config

Coding a config cost four to thirteen times what compiling it did. Most of that went on lists of sensors that are unions of classes, and on searching the last depot's sensors.
Lists are now spelled as classes. These are single runs on a busy machine, with classes already in the compiler.

| | Compile, ms | Encode before, ms | After | Bytes before | After |
|---|---|---|---|---|---|
| A clinic | 0.25 | 1.6 | 1.0 | 1,393 | 1,135 |
| A store | 1.1 | 11.4 | 3 | 11,977 | 3,189 |
| 20,000 sensors | 4.5 | 113 | 10 to 15 | 246,914 | 21,860 |

Compiling took 0.38, 2.3 and 8.4 ms in the earlier run, so some of the gain in time may be the machine's load. The bytes are exact.

# The work of one step

**Problem.** A test of the system's limits found ten inputs, all within the stated limits and most with no fault, that stopped a depot or every root for between 14 s and for ever. Each was a walk within a walk.
The simulator's worlds are too small to show that, and it has no real log. A test by time would fail on a busy machine.

**Decision.** Count what is walked, in [`work.rs`](../crates/query/src/work.rs), and test each case at one size and at ten times that. The counter is a thread's own, is always on, and no decision reads it.
Then make each path linear, since neither a log time nor a root's command can be split.

| Case | Sizes | Before | After |
|---|---|---|---|
| [Excursions are listed, withdrawn and brought back](bugs/withdrawn-excursions-stalled-the-roots.md) | 200; 2,000 | 48,411; 4,084,011 | 8,411; 84,011 |
| The same, behind a break | 200; 2,000 | 40,605; 4,006,005 | 605; 6,005 |
| [A backlog under two versions of a rule](bugs/rule-edit-over-a-backlog-stalled-the-roots.md) | 200; 2,000 | 124,205; 12,042,005 | 4,805; 48,005 |
| The same, imported | 100; 1,000 | 1,759,407; 1,675,694,007 | 3,607; 36,007 |
| [Maintenances of one sensor each, with ten alerts for each](bugs/many-maintenances-stalled-the-roots.md) | 100; 1,000 | 200,990; 20,009,990 | 5,970; 59,970 |
| The same, of all sensors and yet to come | 100; 1,000 | 200,990; 20,009,990 | 4,000; 40,000 |
| [A door's openings, at as many probes](bugs/door-logger-stopped-its-depot.md), in events | 50; 500 | 2,500; 250,000 | 99; 999 |
| [Units begin and end a defrost together](bugs/defrosts-hung-a-large-depot.md) | 15; 150 | 826,110; 250,436,400 | 343,140; 10,845,608 |
| One of so many doors shuts | 10; 100 | 21,220; 212,200 | 61; 61 |
| [Ten late batches, in runs of so many seconds](bugs/late-batches-under-a-long-for.md) | 500; 5,000 | 182,600; 2,967,800 | 440; 440 |
| The same within an excursion, by the seconds of its rule's `for` | 200; 2,000 | 24,611; 240,611 | 101; 101 |
| [400 sensors are searched one after another](bugs/segments-were-decoded-for-each-sensor.md), in 1.6 million readings | | 625,740,832 | 3,268,832 |
| [Compiling, after so many relabels](bugs/years-of-relabels-refused-every-rule.md) | 20; 200 | 4,057; 364,417 | 529; 5,029 |
| [Two searches, behind so many readings](bugs/searches-looked-at-every-later-segment.md) in tiny segments | 500; 5,000 | 148; 1,434 | 36; 44 |

The tests are `root/src/state/excursions/cost_tests.rs` and `log/tests/log/costs.rs`.

**A wrong guess.** The defrosts' test first allowed 15 times the work for ten times the units, and the fix gave 31. The small depot fits in a segment or two, so its searches look at no summaries. That test now allows
eight steps for each reading in the log, at both sizes. It was 104, and is under 5.

**Loops.** Five loops had no bound, and rested on each turn's moving on: two that follow chains of readings, two that extend a step, and the survey of a log. Each now fails with its place in the code if it does not.
That is an error and no panic, since a depot that cannot report can still take readings, and one that panics at each start cannot. None has been seen to fail, so the depot that stopped in a harsh run is still unexplained.

**Not done.** The simulator does not yet bound each step's count. A count in a walk that nobody thought to count shows nothing, so the cases on real processes remain the proof.

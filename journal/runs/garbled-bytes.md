# Garbling what 0.4 reads

Release 0.4 added a hub's store, links between hubs, saved totals that travel, and readers for older releases. Most had tests of one flipped bit, which a checksum stops before any decoder sees it.
The simulator's forger never touched the links between hubs, and its changes to totals failed their checksum.

Coverage-guided fuzzing needs a nightly compiler, so CI cannot run it. We took the simulator's mutator out into a crate, and gave each format a test with fixed seeds. Where a stolen key could compute the checksum, the test does so too.
Each was then run once on 30,000 seeds, and the totals, which need a whole simulated network, on 1,500.

| Found | Outcome |
|---|---|
| A watcher that knew a depot's mark could read that depot's log from a hub that only watched its hub. Found by reading, while writing the test | Fixed. A hub supplies only the depots that have reported to it |
| False totals made a rebuilt depot panic, in 4 of 600 seeds, by an index out of range. After that fix, seed 1017 overflowed a sum | Both fixed: totals are checked against their layout. The 1,500 were not run again after the second fix, and the times in totals are still unchecked |
| A backup that contradicts itself, under a true checksum, fails an assertion of the root instead of being refused | Left. Whoever can write a backup has everything. The test was narrowed to the reading of the bytes |
| A store lacked a record that the test had written again | The test's error. The store had refused the write, and said so. The test now lets it tidy first, and demands that each write is kept |

The wire, packed records, the log, the store, archived objects and older notes and totals gave no panic and no wrong record.

The archive's objects of fleet changes, the entries of the catalog's history, and a depot's small side files have no such test. They are read by derived postcard code behind a checksum or a signature.
The four coverage-guided targets still compile, and were not run.

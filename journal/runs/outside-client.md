# A second outside client, and a review of the changed tests

The lab's checker had passed earlier versions that a look from outside then broke. So someone who wrote none of the code wrote
another client from the contract alone. It is a throwaway script, and is not in this repository.

It drives `tiertrack up` with 3 roots, 3 hubs and 9 depots, in a debug build on a very busy machine, so it judges nothing about speed.
For 70 to 170 s it kills, pauses and wipes nodes of every role, gives depots and roots old disks, cuts uplinks, and (from seed 6) takes the archive away.
Meanwhile it edits queries and rules, relabels, moves and retires sensors, and uploads up to 4,000 minutes of history. It records
every receipt, answer, stream event, list of excursions and `tiertrack record`, and judges them against all eight promises with SQLite as the truth.
Five doctored records were each rejected. It does not step clocks, cut power or count bytes.

| Commit | Seeds | Rows compared | Result |
|---|---|---|---|
| a94ac77 | 1 | 37,245 | No violation. There were no rules or archive yet |
| 35671fe | 2, 3 | 93,997 | **Seed 3 broke promise 6**: a depot that had uploaded history was stale for 150 s, until 37 s after the last fault |
| 12def4e with the fixes below | 4 to 7 | 211,623 | No violation |
| dfebaa3 | 8 to 10 | 180,267 | No violation |
| 7b668ab | 11, 12 | 117,586 | No violation |
| 7256e5e | 13 to 15, and 3 again | 195,682 | **Seed 3 broke promise 7 in one answer**: a rule added 0.4 s earlier had its excursion listed late. That [is fixed](../excursions.md#when-a-new-rule-begins) |

No run showed a wrong value, a reading lost or counted twice, or a step backward. The script's judge was corrected twice. It wanted windows
that `from` had left out (seed 1). And it counted a silent sensor in a row that it would join only under a fleet that its depot had
yet to hear of (seeds 2 and 7). In the first runs of seeds 2 and 3, one depot's process ended without a word in its log. The cause was not found, and it did
not recur once the script ran in a session of its own.

## What was fixed

- **A hub hung up on a depot that was uploading history.** The hub answered the first piece without saying "hold". The depot took that as leave
  to send its next report, for which the hub had no room. A depot now holds until the root has confirmed its backlog.
- **A late welcome took a depot back to an older fleet** (simulation seeds 2418 and 2468), so its receipts and its source disagreed. It now suspects such a welcome.

## The changed tests

The redesign of budget and failover rewrote many tests. Three had become weaker than they needed to be, and were repaired.

- The simulation had stopped asserting a hub's invariants after each step.
- A depot that had uploaded history was waived for 30 s longer than the contract allows. It is now 5 s, which is still a miss:
  the report that covers the upload is as old as the upload, so the depot is current only with the next.
- A test of two seeds no longer forbade the known limit on double faults.

The simulation still excuses two things without counting them. Under a limit tighter than the contract's, `throttled` always waives promise 6.
And a later query's first window may stay held after a lost disk, with any sliding row that has it.

## Seeds of the simulation that still failed

| Commit | Seeds run | Failed |
|---|---|---|
| dfebaa3 | 3000 to 6999 | 3972, 6141 and 6521: a depot with a path was stale. 3805: a depot with four damaged files was reset. 3352, 5992 and 6871: a row out of bound, which in the first two was a moved sensor in a ranking |
| 7256e5e | 0 to 3999 | 3904: an open excursion's extremes, in a run that began over a day before its rule was added |

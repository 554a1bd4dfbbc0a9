# The last fixes of 0.5

All runs are of debug builds, on a machine that was compiling meanwhile. Each find has a file in [bugs](../bugs).

## Outside tests

| Part | Build | New bugs | What held |
|---|---|---|---|
| All three, briefly | 5115189b | 8 | 12 runs with random faults and 21,000 readings. Upgrades by a backup from 0.3.0 and 0.4.0 |
| The core | b766deea | 8, all in pages, alarms and the list of excursions | 1.4 million rows of random SQL agreed with SQLite in 20 runs, with kills, cuts, wiped disks, moves and late readings |
| Clients and connectors | b766deea | 10 | 42,000 readings by MQTT, webhook and line doubled nothing under faults. Nor did 30 clean restarts of the broker. A real Alertmanager paged each of 8 excursions once |
| [The operator's tools](review-of-going-back.md) | b766deea | 7, of which 4 came from earlier fixes for 0.5 | A rolling upgrade of three roots, and three random histories of 0.4.0 |

The worst were three in which an upgrade by restart gave settled rows to the wrong query or group, with no fault. **The rate of finds has not fallen,** so more bugs are to be expected where features meet.

Leads that nobody followed up:

- A settled empty row is briefly unsettled when its group regains a sensor.
- A sensor whose clock is 30 s fast, when moved, has a run listed whose `end` is its `start`.
- A logger's excursion that is open at an edit of its rule is cut and listed again, though it had ended before the edit.
- After swaps of disks and edits of rules, a depot's own list differed from the roots' in two runs.
- By the code, a kept value that was rejected for its time or as a conflict is denied to its sensor's new name.

## Reviews

| Review | Regressions | Then |
|---|---|---|
| [Kept messages](review-of-kept-readings.md) | 4 | Two were mended. For the other two the fix was undone, and its bug is open again |
| [Upgrades](review-of-editions.md) | 3 | Two were mended. Going back still stops at a renamed column or a preset. That fix stays, since wrong rows were worse |
| [Alarms](review-of-alarms.md) | 3 false pages | Mended |
| [Revivals and reports](review-of-revivals.md) | 1 | Mended |
| [Those mends](review-of-the-last-mends.md), in 15 minutes | 1, and a lead | Both were mended, with no further review |

So about 25 fixes brought 11 regressions, with all of which the full CI passed, and their mends brought one more. Each was found within half an hour by a reader who had not written the fix.

## What went wrong in the work

- A change to how entries are stored drew the simulator's timings anew. Two open plans stopped failing, and CI failed on that. They were retimed, not cured. Seed 1180 stopped failing before it had been shrunk.
- Several fixes' tests were not seen to fail without them, though a script on real processes was: `unless` and floats, the order of kept readings, a former unit's defrost, and the four of 0.4.0's rules.
  For the sliding breach and the dropped maintenance, only the finder saw the script fail.
- `nice` does nothing between Linux's scheduling groups, so a long run that relied on it was starved by builds.

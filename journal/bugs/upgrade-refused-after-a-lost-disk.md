# A root's folder of 0.2.0 or 0.3.0 is refused if a depot lately lost its disk or was retired

It is [partly open](../../docs/known-issues/stuck-or-late/a-folder-of-0.3.0-is-refused-if-a-depot-lately-lost-its-disk.md).

**Found by** an outside test of upgrades.

**How it showed.** Under 0.3.0 a depot started again with an empty disk, and became current. `up` then stopped with "since its last snapshot depot d3 was reset".

**Cause.** Those releases' reports are [left out, and sent again by depots](../migrating-a-folder.md). One that has lost its disk cannot, so the conversion refuses rather than lose what had counted.

**Fix, in part.** A hub parks such a depot, and so writes its exact open values into the old log. With its last cursor, its events, and the entries that only it can have made, that is all it had reported.
It then departs as at a break, and those take the place of its values at the snapshot. `what_a_depot_had_reported_before_it_lost_its_disk_or_was_retired_outlives_the_upgrade` shows it on folders that 0.3.0 wrote.
The first version doubted any window that came twice, and so refused every depot with a late reading.
On real programs, six upgrades gave the same answers and excursions as 0.3.0 had: a wipe, an old image and a retirement, each with a snapshot and without. Of five folders kept from an earlier run of those, two are still refused.

**What is left.** Hubs merge their depots' entries, so a shared window that has ended cannot be parted. Only replaying every report would give its total. That needs to know which were void, and the log does not say:
0.3.0 begins a generation in some twenty places, several of which go by its placement and its budget. A guess would turn a refusal into a wrong answer, so it was not built.

**Test of what is left.** `known_issue_a_roots_folder_from_before_0_4_is_refused_if_a_depot_lost_its_disk_since_its_snapshot`.
`a_roots_folder_that_depots_cannot_complete_is_refused_until_it_is_called_a_restore` demands the refusal, and a fix must replace it.

**Looked at again for 0.6.0, and left open.** It is no limit: the log has every fact, and the earlier program can replay it. Two ways were worked through on paper.

| Way | What stops it |
|---|---|
| Take a shared window's total from the old reports, and drop what neighbours send again for it | They send it in one entry with any late readings since, and nothing parts those |
| Apply the old reports' cursors, entries and events, leave each cohort an orphan, and refuse only if a key came in two generations | It could work, and is next to try. It must also carry resets, backlogs and per-depot values across, and only real folders can test it. A mistake would misstate a settled window, where today nothing is lost |

**A third look, at 0.3.0's own code.** Nothing was built. The second way needs more than the table says.

- To move a neighbour's cursor, its cohort's open intervals must move with it, or windows that have ended count both there and in the ledger. Alarms and a called restore read those before any depot is back.
- A hub sends intervals as changes from what the root has. So *every* void report matters, and not only one with entries. Only the last reports of a generation can be void, and no later message says whether they were.
- A lost disk always begins a generation, so each such folder has that doubt. To refuse in doubt would refuse them all again, and anything else is a guess.

Two more ways failed on paper. Neighbours could stop at their old cursors, as depots in arrears do, but one that is away would then hold up the others' pages. The archive has the lost depot's readings, but not its last minute.

So the only exact way known is 0.3.0's own state machine: 10,000 lines, and the types and queries under it. The workaround runs just that. If it is to be built in, make it a frozen crate that only turns a folder into a backup.
0.3.0's simulator can record logs to test that with, as [0.5.0's did](../only-its-own-release-replays-a-log.md).

**A fourth look, on paper only.** Two things above are too strong, and there are two cheaper exact ways.

- The lost disk's own generation is not in doubt. The floor that the depot starts afresh at is the root's cursor, so it names the last report that counted, and a generation's reports count in order.
- A neighbour that is away holds up nothing new, if the old totals are kept aside and not put in the ledger. The roots answer 503 until it is back in any case.

| Way | Covers | Needs |
|---|---|---|
| Have the earlier program make the backup. A package's `preinst` runs while that is still installed, and `migrate` could be given its path | Every folder, where the program is at hand | A script that starts it on a copy of the folder, with no hub in reach. No guess, and none of its code |
| Subtract. Sum each shared window over that generation's reports, up to the floor. Each neighbour's first step then stops at its cursor in the last of those, and is staged by itself, as a backlog is. The lost depot's sum and count are the difference, and its extremes may be the total's | A folder in which that hub had one generation from the snapshot to the loss. Others are still refused | A stop in each neighbour's welcome, which `staged_through` is, and a part that waits for them all |

The first is the cheapest. There can be no proof that none exists, since the log has every fact.

**Built: the earlier program replays its own log.** A backup would not do, as it needs a majority of the roots and an administrator's token. So the program gets a copy of one root's folder, with two things added to its log:
a change that makes that root the only member, and 4,000 blank entries. It elects itself, applies everything and takes a snapshot, which is converted as any other. It runs on loopback, with keys that are made for it.

It is tried only after a refusal, by a root that starts, by `up` and by `migrate`. The program is the package's, or the one in `nodes.json`, or is named with `--earlier`.

| With the real 0.3.0 | Result |
|---|---|
| The samples of 0.2.0 and 0.3.0, which were refused | Converted in 0.7 s each |
| Three roots under `up`, a depot wiped, and a window of 10 s that it shared. Then this release's `up`, with no flag | Answers after 4.5 s. All eight settled windows kept their values, and the open one settled |

The tests have no such program. One of the group's shows that a lone copy saves all its entries, and one of real processes uses the snapshot that 0.3.0 took. The program of 0.2.0 was not tried.
A folder whose program has been overwritten is still refused. To do without it would take a frozen copy of 0.3.0's root, with its types and queries.

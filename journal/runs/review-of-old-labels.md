# Review of old labels, write-offs and the simulator's judges

A model's review of 84f491dc, dfd58b24, 7d7c9f2b, f80d26d0, deb0a318 and c8625e59, and of the judges in 7f5f1ce8, bcc35d06, 0c2f92a6, 7f62f39d, 37eb56f0 and 1e353726.
Each find showed at least twice on real processes, and not with its trigger left out. The fixes have not been tried. "Before" is 8d167962.

## Finds

### 1. A write-off that comes back late discards newer readings (regression, loses data)

**Steps.** Cut d2 off. Retire it, and move its van to d3, which is down. Back up, stop h2, and run `pending discard d2`, which says "0 discarded". Stop h1, restore with h2's `history`, and give h1 up.
Send d2 three readings of the van, and mend its link. They are pending. Start h1, restart d2, and start d3. **None counts, and none is pending.** Before, all three counted.

**Cause.** `settle` takes `written_off_to` from the cursor as it is when the entry is replayed.

**Fix to try.** Carry that log time in `Act::Settled`.

### 2. The next owner sees readings that count as the last one's (regression)

**Steps.** Cut d1 off, move acme's logger to d2, and send d1 three readings. Relabel it as bolt's, and mend d1. They count as acme's. Once they are archived, `history` shows them to a token with `--only` for bolt, with every node up.
Before, bolt saw them too, but they counted as bolt's.

**Cause.** The hub's `history` goes by `row.fleet`, the version at the log time. A retired number can now take readings after it has an heir, which `share_of` does not expect.

**Fix to try.** Go by `Life::fleet_of`, as `record` does.

### 3. An old image's reading takes its sensor out of `latest` (regression)

**Steps.** Image a depot, relabel its sensor, and send 10. Put the image back, and send 12 before it links. `count(*) FROM latest WHERE value > 8` is exactly 0, and `silent` has null for the sensor. That lasts until its next reading. Before, it was 1.

**Cause,** by the code. The stay's newest reading is under a retired number, so the working number has no current one. Only the journal's "Cost" says so. The guides let a sensor leave `latest` only until its first reading after the relabel.

**Fix to try.** Let the working number keep its own last reading.

In one run, such readings also cut an unbroken run under the new label, which was then listed as two excursions.

### 4. A retired depot that turns up while a hub is awaited is never revived

**Steps.** Cut d2 off, retire it, and add a query and a rule. Send it a warm run. Stop h1, and restore. Mend d2, and start h1 15 s later. Its 8 readings count, but the new query has 0, and **no excursion is listed**. So a deleted known issue still shows.

**Cause.** `revive` does nothing while `bars_changes`, and `revive_with_depot` is not called again.

**Fix to try.** Call it in `restart_arrears`.

### 5. A revival makes the roots drop a hub's changes

**Steps.** Cut d2 off, retire it, and add a query. Back up, stop h2, and put a rule. Stop h1, restore with h2's `history`, and give h1 up. Mend d2, and start h1 15 s later. The rule is gone, with no alarm, though nobody changed anything.
It comes back if the query is left out, so that nothing is revived. It was dropped before too, so this is a gap in the merging of histories, and no regression.

**Cause.** `Act::Revived` changes the catalog, and so conflicts with every change that the hub holds.

**Fix to try.** In a merge, give up the roots' own `Revived`, and make it again afterwards.

### 6. A restore moves the end of a run under an old label

**Steps.** Image a depot, relabel its sensor out of a rule, and back up. Put the image back, and send a warm run before it links. It is listed and cut. Send a cold reading, wait 15 s, and restore.
The end moves from 3 s before that cold reading to 23 s after it.

**Cause,** by the code. The run is cut at the cursor of whichever report shows it, and the history has no date for that.

**Fix to try.** Cut it at a time that the log gives, such as its last reading's.

## What held

- An old image's readings counted once under their own labels, in an older and a newer query. The count and the excursions' ids outlasted a lost disk and a restore, and the depot's list was the roots'.
- A retired depot's old image kept its readings as pending. `pending accept` counted them, and their run was listed.
- A retired depot that turned up after a restore's wait was in a newer query and a newer rule.
- Three rival values for one time outlasted two lost disks. The one that had counted elsewhere stood, or else the first.
- `?rescued=true` kept a moved and a retired sensor's readings.
- Past windows stayed settled when a depot was added, and through a revival.
- The 36 plans that those commits put in `fixed`, and that were still there, passed in one timing each.

7d7c9f2b and deb0a318 were only read. Of the last six commits, only the changes to the simulator were read.

## Changed tests and judges

These verdicts are from reading.

| Change | Verdict |
|---|---|
| A 1 ms `lost` after a break shows pending readings in its hole, and the issue of seed 1347 is deleted | **Refused as a whole fix.** The issue was that the loss is dated after the reading, and it still is. The contract wants `reset_at` no later than the first reading that may be gone. Keep a known issue |
| `lists_destroyed` takes a loss at a later reset, or after any later cursor of a cloned depot | **Refused as written.** Any such loss, however late or unrelated, shows every earlier destroyed reading, and with one takeover too. Take only the first reset or cursor past the reading. Dropping the excuse for clones' turns is right |
| The judges read `revived` from the catalog | **Refused as a check.** A revival that is missed, as in find 4, moves the truth with it, so no seed can see it. Demand that each counted reading be in every query whose windows have begun |
| The issue of a query that is newer than a retirement is deleted | **Refused** until find 4 is fixed. Its test has no rule, and no accepted reading |
| The turned test in `old_labels.rs` compares the number, and not `fleet` | Accepted, since a known issue has the rest. Nothing demands the sensor in `latest`: find 3 |
| The issue of discarded readings is deleted | Accepted, but its test has no restore: find 1 |
| The issues of log that is ahead, a stepped clock, a held depot, kept readings, a rejected resend and a new depot are deleted | Accepted. Each has a turned or a new test |
| `witness.rs` demands the receipt's labels | Accepted, and stricter. No lab run has used it |
| `came_later` | Accepted. It restates the code, but the turned case is independent |
| The deleted test in `gateways_memory.rs`; `--plans` fails on another kind; `is_of_clock` | Accepted, and at least as strict |
| `wait_for` starts again while a backlog grows | Accepted. It needs a new high-water mark, so it ends |
| `had_left`; a note under another version of its rule; a page dated by its excursion's end; an unused clock that is 25 hours ahead | Accepted. Each is narrow |
| No run is owed that is all logged over 2 s after its rule's end | Accepted: the promise is in true time. But that judge no longer checks the guide's "holds until the depot hears of its end" |

## Leads

- `Catalog::revive` never fills `first_revivals`. In two runs, with no control, a row's `coverage` of the depot fell to null for 20 to 50 ms. It should last longer if the link drops just then.
- The open plan of 3000685 passed in 30 timings. Revivals have probably fixed it, and it belongs in `fixed`.
- Any `send` token may use `?rescued=true`. A retired sensor's reading from before its retirement then counts at once, though the guide says that it is pending.
- A refused revival was not tried, nor one across a failover or an upgrade.

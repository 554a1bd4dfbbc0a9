# Review of revivals, forks, new keys and reports

A model's review of 1c5cd096, f48b94cf, 5955c830, 33aed914 and b160732c, on real processes. Each find showed at least twice, and not with its trigger left out. Each was also run on b766deea, from before the fixes.

## Finds

### 1. A report withholds a customer's own note (regression of b160732c)

**Promise.** A report has "each excursion, with who acknowledged it and their note". **Faults.** None.

**Steps.** Relabel a sensor from acme to bolt. Later it has an excursion, and a note. While that is open, run `report --label kind=bolt` with an administrator's token.
The note and its author are "Withheld, as perhaps about other labels". Before the commit, or once the excursion has ended, they are there.

**Cause.** `may_be_anothers` (`report/section.rs:123`) asks whether the excursion lies within the section, which ends with the period, and whether the sensor has ever had other labels. The journal gives this as a cost.

**Fix to try.** For the part outside the period, ask whether any era that overlaps the excursion has other labels.

### 2. An old image's warm readings are in no excursion, if a relabel has cut a run (no regression)

**Promise.** Readings that count, and break a rule for its `for`, are listed. **Faults.** An old image.

**Steps.** Image a depot. Let a run at 11 be cut by a relabel. Put the image back, and send 30 for 7 s before it links. Those readings count, but the only excursion ends before them, with a `max` of 11.
If the image reads 3 first, a second one is listed. A restore from before the relabel then puts the image's values into the first one's `max`, and leaves its end.

**Cause,** by the code. In the rebased log the readings continue the old number's run, so there is no new `Confirmed`. `take_event` (`excursions/events.rs`) finds no open run for their extremes, and drops them.

### 3. A restore joins two runs of an old image, or moves the first one's end (no regression)

**Promise.** After a restore, excursions keep their ids and ends. **Faults.** An old image, put back twice, and a restore.

**Steps.** Image a depot, relabel its sensor, and back up. Twice, put the image back and send it a warm run before it links, with cold readings in between. Restore.
The two excursions become one. In other runs the first instead ended at the image's next cold reading. Both outcomes showed before and after the fix, and what decides between them was not traced.

**Cause,** by the code. `cut_before_later_run` (`excursions/cuts.rs:137`) needs `shown_at`, which is empty if the backup is from after the relabel. It also ignores an `Ended`.

### 4. A restore moves a relabel's cut to an old image's cold reading (no regression)

**Promise.** After a restore, excursions keep their ends. **Faults.** An old image, and a restore.

**Steps.** Image a depot. Back up during an excursion, which a relabel then cuts. Put the image back, and send one cold reading before it links. Restore.
The excursion now ends at that reading, and is no longer `cut`. If the image goes on to have a run of its own, the same happens to the first.

**Cause,** by the code. `cut_before_later_run` (`excursions/cuts.rs:131`) heeds only a later `Confirmed`. An `Ended` in the same report closes the run first.

**Fix to try.** Apply a recalled cut before any event of that sensor that is later than it.

### 5. A report still says "Excursions: 0" of one that its token cannot see (no regression)

**Promise.** A report never makes missing data look like compliance. **Faults.** None.

**Steps.** A sensor has an excursion, and is retired. Rename the column that a token is limited by. That token's report on the sensor says "Excursions: 0", with no warning. Sensors that are still in the fleet say "unknown".

**Cause.** `is_under` (`report/eras.rs:116`) looks for a dropped column only in the sensor's own eras, and a retired sensor has no later one. The root admits nothing for such a token.

**Fix to try.** Ask the fleet's later versions, or the root, whether the column is still there.

## What held

- The cases that first showed the bugs pass: both of reports, the remade token, the revived run's end, the replaced machine and the revival in a restore's wait.
- **Tokens.** A fork that revokes and makes a token again, and one where both sides rotate it. The fork's rival is refused at the root and both depots, its later token works, and its fleet and rule come back. A second restore keeps all that, and every accepted reading counts.
- **A new key after a break.** With a hub down and an old image on the disk, or with an empty disk and a hub that has the older log again, the depot is current within 4 s. Counts, `latest` and an open excursion are unchanged, and stay right through another lost disk and a restore from before the break.
- **An upgrade from 0.4.0 by a backup.** The newer query and rule get the retired depot's readings, whether the hub returns or is given up. So they do if its sensor has moved, or the roots are restarted and restored in the wait. Before the fix the query had none.
  The cost is a late page. An excursion under an *older* rule used to be listed during the wait. Now it is not, and no alarm names that depot. The guide to upgrading does not say so.
- **One run of an old image** keeps its end and note, with the backup before or after the relabel, and with a later rule or change of fleet. Retiring or moving the sensor instead changed nothing across a restore.
- **Reports** for both owners, with and without `--only`, quote no other customer's note across a handover, a handover and back, or back-fill.

## Tests and known issues

Tests were read, and not run.

| Change | Verdict |
|---|---|
| The token case of `of_a_fork_whose_change_conflicts_only_what_stands_alone_is_taken` | Accepted. It demanded the loss. Its other demands are in the new test, and the fleet case is stricter |
| Three `known_issue_` tests of tokens and revivals, turned round | Accepted. The revivals' bodies are unchanged, and the token's is wider |
| `a_restore_keeps_the_ends_of_an_old_images_runs_under_old_labels` | Accepted, and stricter. Its warm cases read cold after the relabel, and its image never reads cold, so it misses finds 2 and 4 |
| `hushed_at`, and `whoami` in the mock roots | Accepted. No assertion is weaker |
| The known issues of the remade token, the new key and the revival, deleted | Fixed. Each has a test, and passes on real processes |
| The known issue of an old image's run, deleted | Fixed for one such run. Find 3 is the same bug with two, so an entry should stay |

## Not tried

- A new key after a break, with an archive. The one attempt did not get as far as the break.
- Rejected values across a handover, and `report` against a depot or a root of 0.4.0.
- Going back to 0.4.0 after a cut has been entered in the history, and cuts in a log that is ahead.
- A note that the next owner writes on an excursion which ends at that owner's first reading. By the code, the former owner's report quotes it.

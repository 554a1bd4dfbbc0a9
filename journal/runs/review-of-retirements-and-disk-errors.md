# Review of retirements, and of errors of disks and stores

## Tried on real processes

| Case | Outcome |
|---|---|
| A depot is retired while it is linked, cut off or off, with its hub or without, and its sensor is moved in the same change. It turns up, and is brought back | Each reading counts once, and answers, `record` and `ask` agree |
| It turns up after a restore, after edits of queries, or after an upgrade from 0.4.0, which had retired it | The same |
| It turns up with a full disk. Or at 6 kB/s, with 100,000 readings in a backlog, or to fetch for an empty disk or an old image | All count. A fetch takes as long as a working depot's |
| A depot and its hub lose their disks, with the archive away or given up | It waits only in the first case, and readings that are sent again meanwhile count once |

**Found:** [no alarm named that wait](../bugs/no-alarm-named-a-wait-for-the-archive.md), which is fixed. [A needless page](../bugs/retired-depot-pages-again.md) and [a discard that is undone](../bugs/discard-at-an-absent-retired-depot-is-undone.md) are open.

**Only read:** failed reads of a depot's files, the roots' failed syncs, and S3's replies.

## Tests and judges that were changed

| Change | Verdict |
|---|---|
| `sim/holes.rs` excuses a depot that fetches while the archive is down and no hub has its log | The wait is allowed, but only with an alarm that names it, which it now has. The excuse also fired for any depot that asked where other logs end, and no longer does. It still fires for one that reports while it asks for a hole, and the judge does not demand the alarm |
| `survivors.rs` | Stricter: a retired depot that runs is judged too |
| `excursions/runs.rs` takes a rule that is newer than a retirement as unheard | As strict. No such rule was for that depot before, since it reported nothing more. What that leaves out is a known issue |
| `cases/arrears.rs` compares coverage only as far as it had been | Sound. The depot now rightly reports on, and less coverage or other readings still fail |
| `archive_gaps.rs` | The old test demanded the loss. The check of the one that was removed is now in `cases/arrears.rs` |
| `readings_on_both_sides_of_a_break…` has no outage of the archive | Sound, since an outage must now prevent that break. It asserts that a reading is still unarchived |
| The known issue of two holes tries ten timings | Sound for a test that is expected to fail |
| `a_root_whose_state_differs…` stops the hubs | Sound. It removes a race that could cure the fault, and demands as much |
| `without_note.rs`, the planted patches, and calls of `totals` | Only follow the code |

## Leads

- After a wait for the archive, `ask` and `archive verify` call the whole wait lost, though what the depot logged in it counts.
- A lasting bad sector in a side file that a depot could do without keeps it from starting, and so from sounding its siren.

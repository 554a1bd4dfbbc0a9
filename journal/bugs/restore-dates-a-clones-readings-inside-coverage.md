# A restore dates a clone's readings inside coverage that was published without them

**Found by** the outside check on real processes, with seeds 8101 and 8102, in the last check of 0.5.

**How it showed.** One copy of a depot was idle and was being covered, while the other took readings. The roots were restored, and the other got its turn. In 8101 the last answers before the restore
had 2,292 readings up to a time to which the archive has 2,573. Nothing was lost or doubled. A script showed it in two runs of two, and in one of 0.4.0. It passed with the restore left out.

**Cause,** by the code. An idle depot is covered by seals. A seal adds no record, so it moves the cursor's time and not its mark.

1. Without a restore, the other copy is welcomed at that cursor. Its log has another mark at that time, so `has_place` fails. It rebases, and logs its readings again after the cursor.
2. Restored roots welcome it at the backup's cursor, which both logs have. Only `awaits_sequel` could then learn that more had been covered, and it asks hubs and the archive where their *records* end.
3. The idle copy has added none. So each end is no later than the cursor, or passes `log_holds`, which looks for its mark and not for its time. Nothing is rebased, and the readings are reported where they are.

A hub does know how far the idle copy reported, in `copy.tips`. But that is in memory, is replaced at the next session, and is no part of its answer to `Ask::Ends`.

**Not fixed,** and no fix was tried, for lack of time. These could be:

| Fix | Against |
|---|---|
| Hubs keep each depot's last reported mark and time, and give them with the ends. A depot whose log has another mark at that time rebases there, as it would for a cursor | It must outlast a hub's restart and reach its watchers, which takes a write while a depot is idle. A false hub could have a depot log its readings again, so the depot should sign it |
| An idle depot logs a record every so often, and `take_sequel` does the rest | It costs uplink and archive, and leaves the time since the last such record |
| After a restore, a depot logs again whatever it was never told had been covered | It needs nothing of hubs. But a depot with no clone would move readings that had counted just before the restore, which is the same fault the other way round |

The first looks soundest. Any fix must also hold for a clone that took a reading and then fell idle: `take_sequel` seals only to its last record.

**Tests.** `known_issue_a_restore_dates_a_clones_readings_inside_coverage_that_was_published_without_them`, which is expected to fail.
`readings_count_after_the_coverage_that_an_idle_clone_gave` is the same without the restore, and passes. The simulator's own judges do not see the bug in that run.

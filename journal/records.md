# One form for a depot's records, on disk and on the link

**Status.** It stands.

**Problem.** When a depot's disk is lost, old, cloned or damaged, nobody knows which readings have counted, and about 3,700 lines guess. The cure is for hubs to keep a copy of
the log, and for a depot in doubt to fetch what counted. That needs a log that holds all that values depend on, a name for each of its prefixes, and a cheap way to send it.
[The format](../docs/formats/records.md) has the result. This entry has the reasons, and then the design of what is not built yet.

## A mark counts every record, and a reading is a record

| Option | For | Against |
|---|---|---|
| **Each reading and each other record adds one** | 0.3.0's segments and marks are valid as they are. A stretch can end inside a batch | The code for resets took `count` for a number of readings |
| Each batch adds one | Smaller counts | Every stored mark changes, the root's included. A batch of 250,000 could not be sent in parts |
| A second mark beside the old one | No risk to the code for resets | Two clones that differ only in a change of fleet would still fit one cursor, and a move would subtract the wrong values |

The first won. The fear was that a hundred cases about resets would change. None did, because **a log with no readings logs nothing**: its first `Heard` comes just before its first reading.
So a count of zero still means an unused disk. Tallies work out a position by subtracting readings from a count, and another record makes that too late, which only widens doubt.
The search for readings in doubt now goes by `Tip::readings`.

**What went wrong.** The index that tells a duplicate from a conflict counted readings up to a checkpoint's mark. With one `Heard` in a segment it read past the end, and a batch that was sent again got a 500.
The simulator has a log in memory and could not see that. A system test did. The log's own random workload now has other records in one batch of five.

Two known issues went away. A backup from before a restore no longer fits the cursor, since the restore is a record, so its readings come back. And a run at a damaged depot that restarts while retired is listed, since the new fleet
is dated after the open cut.

## No record for a boot

A boot must name its parent, or a store cannot trace a log through a restart. A `Boot` record at each start would do that, and would make the mark name the process too. But any image that was
switched on once would then leave the covered log, and a full disk could not start one. A stretch names its parent anyway, so that is all there is. On disk the parent is the record before, or a segment's checkpoint.

The price is a field in the cursor for receipts' `log`: four bytes at each start. It is a hash of the boot, the floor, the restore id and the gaps, since each of those can undo a receipt without a restart.
The simulator holds depots to it, and **2 of the first 500 seeds broke it**: the root's cursor after a reset is a millisecond past the lost disk's, and kept its `log`. A batch logged in just that millisecond passed for counted.
That cursor now has no `log`.

## Facts are in every checkpoint

Values depend on the last change of fleet however old it is, and on changes of period for as long as a rule looks back.

| Option | Cost |
|---|---|
| Read them from the segments at a start | Every head at least: 16,000 for 400 days. Trimming and damage would lose them |
| Only what is in force, in each head | Finding where a version began is a search, and fails in a gap |
| **A bounded list in each head** | About 10 bytes for each change, up to 256. A rebuilt depot gets it with its checkpoint |

A new query logs nothing: it covers the same readings wherever it was heard of. Otherwise a day of edits would push real changes off the list, and each would cost every depot a sync.

Periods are runs of sensors, so 20,000 that all have one take a few bytes. `Heard` has the number of sensors, so that a new sensor's period is not taken for a change.

The note is saved first, and the records are then *owed*. A crash or a full disk between the two only keeps the old fleet in force for longer. That replaced the dates that a full disk used to put off in the note.
A note of 0.3.0 is owed in the same way, as one `Inherited`, so converting a folder writes nothing to its segments.

**The test.** At the end of every seed, new processes start on copies of each depot's disk, with and without the note, and are welcomed at cursors that it once reported. Their openings and first reports must be equal.
I first deleted the saved totals too, and 105 of 400 seeds differed. Values were equal and *events* were not: an evaluator that starts from nothing repeats runs that the root may have, and its extremes go back only as far as it looks.
So events are compared with the totals kept, and values without them as well. A rebuilt depot will give the same events only from the same totals.

Seed 488 then found a real dependence. Its disk was full to the end, so each new process had to log the new fleet itself. A depot with periods first [seals to the present](rule-times.md#how-the-root-learns-of-the-end), but it asked the
note whether there was news and whether it had periods. Without one it dated the change by its last seal, and a door that had been left open since was never listed. It now asks the log.
One difference is left, and is harmless: if the note was saved and the record is still owed, only the note shows that the depot heard earlier. Without it the rule ends later, which errs by listing too much. The test would report that too.

**What is still in the note.** Settlements, losses before a cursor's last four, and the matching of sensors after a restore. They could go in the log as opaque bytes, but would then be in every head, at every hub and in the archive for good, and
rebases are about to delete them. So `Lost` and `Break` have their shapes and no writer, and the test leaves out reset depots and restored roots. The copy is of the log as written, and a reset is a fork in it.

## A warm model on the link

Both coders are in `crates/lab/examples/records_on_the_link.rs`, over an hour of the standard workload. These are payload bytes a second.

| Depot | Warm for the whole link | Cold for each report |
|---|---|---|
| 38 sensors at 1 Hz | **6.9** | 81 |
| Times ±5 ms | **27** | 103 |
| Times ±200 ms | **51** | 129 |
| Times ±5 ms, values noisy to 0.001 | **58** | 124 |
| 19,920 sensors each minute | **159** | 1,144 |
| The same, ±200 ms | **553** | 1,538 |

Jitter of ±200 ms is 8.6 bits of noise in each time, and costs 9.4 more than none. So there is little left to gain there. Encoding took 100 to 320 ns a reading, in a test build on a busy machine.

The records share the frame's range coder, so they pay for no length and no flush. A model was 45 KB of tables, or 135 MB for a hub of 3,000 depots, so each table is now made when it is first needed.
Answers to a hub's asks have a second model, since they are from another part of the log and would spoil the first's guesses.

## The hub pulls a backlog

| Option | Against |
|---|---|
| The depot sends records ahead of the report, and lets the report go after 5 s | It needs acknowledgements and a memory of debts. The hub must be able to ask anyway, after it has lost its disk. And 5 s on top of a beat is more than the 6.8 s for which a depot stays fresh |
| **The report takes what fits, or goes alone, and the hub asks for the rest** | One more round trip before a backlog starts |

So "5 s" is a budget of bytes, at the rate that the link has shown, and holds only for the report that ends an outage. A current depot's report gets one second. Seeding, a lost store and a backlog are then one path.
Asks go by log time and not by mark, which I had planned: in a session the log fits the cursor, so times name its records, and every answer carries its marks.

In the simulator, with 40 sensors and 75 ms each way (`cases/slow_copies.rs`):

| | Wide link | 16 kbit/s |
|---|---|---|
| An outage of a minute: current, and copied, after | 0.75 s | 1.9 s |
| Of 20 minutes: current after | 0.7 s | 0.7 s |
| ... and copied so much later, never stale | 2.7 s | 25 s |
| A month of one sensor in one batch: copied after, never stale | | 73 s |

**A weakness.** What fits is judged with a cold model, since a link's own cannot be asked without changing it. At 20,000 sensors that is seven times too much. On a good link the budget grows within a few reports. At 16 kbit/s such a depot's reports
would always overtake, and `copied_to` would trail by a beat or two. A second warm model would measure better, but it can guess too low after an overtaken report, and that makes a depot stale. This was reasoned, and not run.

## Sorting a batch

A batch is sorted by time only if some sensor's time falls in it, so the usual one keeps the order that compresses well. One that is too wide for a log time is logged in parts. I first halved it as it was given, so that
the rest was still its end. A second reader saw that a batch sent newest first then logs its newer half, which shuts out the older. Now the oldest part is logged, and the rest starts at the first item that was not judged. It may repeat some, which are duplicates.

## What the formats hold ready

None of this is built.

**Fetching.** The same messages go the other way. A depot's ask must name a mark, since a hub's store holds forks: `Fetch { to: Mark, after: Time, skip }`, answered with an extract that traces back from `to`. For intake it is
`Fetch { to: Mark, sensors: runs, own times }`, answered with the whole blocks whose span of own times overlaps. A store's index has that span already. An answer must say how far back the holder could trace, so that a hole is known and not guessed.

**Saved totals.** An empty disk needs a checkpoint and an evaluator, which is the file `totals`, facts and all. Its checkpoint alone is about 16 bytes a sensor, so 320 KB at 20,000, which is three minutes at 16 kbit/s. So the hub should pull it in pieces as it does records:
`WantTotals { mark, offset }`, and `Totals { time, mark, size, offset, bytes }`. It is valid only for a log that traces back to its mark. A large depot should be asked for it less often than hourly: that would be 89 B/s beside 159.

**Rebasing** starts a segment whose checkpoint is the cursor's, under a new boot. Segments are searched on the assumption that checkpoints only rise, so the segments that are left behind need another series of names. Recovery must stop renumbering batches after damage, since that gives one mark two meanings.
`log` then becomes just the boot.

**Late and pending readings** are in the batch that brought them, so a receipt stays atomic. They are no part of `Tip::last`. A checkpoint will need the span of late readings in the segment before it, and the number pending. Both go in `Facts`, which follows a head's other fields.
`Late` is coded by a model, and a month of it costs under a tenth more than the same readings in order. `Pending` is in postcard, at about 15 bytes, and needs that model too if a hole makes thousands. A frame holds 250,000 readings, but only about 190,000 late ones, so intake must split such a batch.

**Moves.** `Release` names one stay by its sensor's number, which is never reused. A pending reading that another depot passes on is under that depot's number, so the catalog has to join the two by name.

**A rewritten log** keeps the root's mark if its first segment's checkpoint has that mark, whatever came before. Nothing checks a count against the records that were trimmed.

**At 20,000 sensors** a segment's head is 320 KB for 512 KB of batches, and the last 2,048 readings that are kept in memory are three reports. Both limits should grow with the number of sensors.

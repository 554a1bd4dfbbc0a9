# The harsh run at 40 hubs, on a busy machine

`bench chaos --cellular --variant harsh --workload hard --hubs 40 --seconds 600 --seed 7101`, with a release build of 04790c65. Builds and tests shared its 32 cores, at a load of 100 to 1,900.
Every try is listed. **It did not pass,** and its times mean nothing. Once the checker was mended, it found no wrong bound, excursion or reset.

## Two tries were never judged

Both ended with "no root gave a backup". The first had its data on disk, and we blamed that. The second had it in memory, and ended at the same step.

The lab's steps were running up to 80 s late, and close together. So it damaged r1 about 5 s after giving r3 an old copy, before r3 had rebuilt. With two of three disks gone, the roots rightly stopped.
The lab now waits for the other roots to be ready before it destroys one's disk. At first it said nothing of that wait, which a second reader found to be less strict. A wait of over 2 s now fails the run, unless a root's clock is wrong.

## The third

It had the silent wait, and a debug build of the lab. Two wiped depots gave no log within 20 s of the load's end, and the lab refused the whole record. Their archived readings are now held to their receipts instead, and that fails the run.
The same record was then judged twice. It has 39,090,684 readings that count, all of which are in the archive, and 2,180,971 rows were checked.

| Violations | With each log as it was read | With what was logged after that too |
|---|---|---|
| Bounds | 1,511 | 0 |
| Excursions | 24 | 0 |
| Hidden staleness, and wrongly stale | 22 and 7,258 | 0 |
| Resets | 0 | 0 |
| Counts | 300 | 67 |
| The archive | 55 | 50 |
| Progress, alarms, faults with no effect | 9,942, 4 and 7 | The same |
| Clocks | 558 | The same |

**The checker was wrong.** Five depots were minutes behind when they were wiped, so their hubs had readings that had yet to count. Each logged those again after the lab had read its log, and the checker took them for missing or invented.
It now goes on from the end of such a log in the archive, and holds that to the receipts too.

What was left, and has [since been traced](the-harsh-run-traced.md) as far as it could be:

- **Counts.** Only one was printed, at the close: a depot that was still stale had not been counted in full. Some hub was throttled in 99.5% of the answers, and the close came after 218 s.
- **The archive.** All that were printed are of `archived_to` trailing by over two minutes.
- **Clocks.** Those printed are receipts of d0001 and d0871, up to 4 s behind their replies and outside their requests. They begin 43 s and 30 s after each depot's wrong clock was put right. A depot that has heard no root since would do that, but it was not traced.
- The worst minute was 4.1% of raw volume. But two samples of the counters were 238 s apart, so that says nothing.

## The 88 readings of d0168

That run's record is gone, and one of 600 s has other faults, so this is not proved. But the first verdict above has the same complaint: "d0101 lacks 3668".
d0168 was wiped while it was cut off, and the roots then gave no answers until after the load had ended. 88 readings are one report of its 44 sensors. If a hub held that report, it was logged again after the log had been read.
That is a third way, beside [the two that we had thought of](../bugs/checker-cut-a-depots-truth.md#the-88-readings-of-d0168-are-not-explained), and the only one that has been seen.

## What failed at 3 hubs

These are of [the earlier runs](../the-lab-tells-of-no-restore.md#the-run), which were not repeated.

| Found | Whose |
|---|---|
| Depots that had uploaded history were stale | The product's, and only late: history travels with the cursor, and a small fleet's limit is small |
| Lists differed by notes | The product's, and only late. Notes have had a pace of their own since, and no list differed in the run above, which had 1,552 |
| `time` was 654 ms off after every root rebooted | By reading, the checker's. It is not the slow root's 1,500 ms, as we had guessed. A late heartbeat makes a true clock seem slow, and that one was then the median. The promise is 5 s, and the checker demands 250 ms. We left that |

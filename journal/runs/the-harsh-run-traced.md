# What was left of the harsh runs of 0.6

This follows [the run at 40 hubs](the-harsh-run-of-0.6.md) and [those of epochs](../epochs.md#in-the-lab). **The record of the first had been deleted,** so its violations could not be read one by one.
What is said of it comes from what was printed, from its plan, which the seed gives again, and from the simulator. It has since been [run again](#run-again).

## Late, or wrong

Three kinds each held a late thing and a wrong one, and only the first 40 of a kind are printed. So 67 of `count` could have been a loss. There are now `count_late`, `archive_late`, `copy_late` and `clock_late`, and a line that sums a run up as
wrong, late or other. All still fail it. A missing alarm, and a depot's list that differs from the roots', stay wrong, since the checker cannot tell.

| At 40 hubs | Traced to |
|---|---|
| 67 of counts | Lateness, by inference. Examples are printed if they are 1 s apart, and only one was, so all were at the close. A miscount in an earlier answer, or a log that did not fit its receipts, is dated earlier |
| 50 of the archive | Lateness, for those printed. No reading was lacking, since as many were found as counted. A stray or a repeat among the rest cannot be ruled out |
| 558 of `logged_at` | The product, most likely: see below. Only two depots' were printed |

## A log that stays behind

Our first guess was a start with a slow clock, and no root since. The plan says otherwise. d0001 ran on with a clock 8 s slow from 10 s to 130 s, and d0871 booted in 1970. So each had only the roots' word to go by, and on that machine it came seconds late.
In the simulator, with 2 to 6 s of delay on the depot's link, a minute after the clock was put right:

| The clock had | The log was behind by | Now |
|---|---|---|
| Stepped back 8 s for two minutes | 2.2 to 2.9 s, and its depot was current | Under 250 ms |
| Booted in 1970 | 2 to 3.2 s | The same, until a word is timely |

With the delay between hub and root it stayed within 1 s, which was that root's own error. With 1.5 s of delay it was true again.

The first was a bug: a true log was drawn back to a late word. A depot knows whether its link has had a quick round trip, and without one it now comes back only to within 30 s of the word.
The cost is that a log which is under 30 s ahead stays so while its clock is wrong and its link is slow.
The second is [a limit](../../docs/known-issues/limits.md). To follow the wall clock there would take a true log ahead whenever that clock steps on a slow link.

The checker excused a slow log for 30 s after the wrong clock, even with no path. One that started with that clock is now excused until 30 s after it has a path.

## The hole of seed 14

| Seconds | |
|---|---|
| 161.1 to 181.2 | h01 is paused, and d0015 moves to h02 |
| 167.1 to 188.9 | The disks of h02 and h03 are full. `copied_to` stands at 165.782, and coverage goes on to 172.026 |
| 172.2 | d0015 is wiped |

So no disk but the wiped one ever had its last 6 batches: **the hole is the plan's,** and the product said so in `copied_to`, `unarchived` and `pending`. The gateway sent those readings again, and they were pending.
But the archive lacked 7 batches, and [the seventh was a loss](../bugs/last-copied-batch-before-a-hole-was-not-archived.md). The checker does not follow a break, so this seed still fails.

It was run again with the archive's fix, on a debug build at a load of about 100. The archive then had all 2,822 readings up to `copied_to`, and the 5 batches after it were pending. Both depots trimmed.
d0015's own log begins after its hole, so the checker lacks all that came before: that gave 2,751 wrong. Those that were printed name d0015, or are rows, which we did not check one by one. d0034 was also stale for 3 s after a clone's turn.

## Two more were the lab's

**No depot trimmed.** The uploaded history was three days old, and a depot keeps what an open window needs. One query's window is now a week, and the runs were made on a Sunday. So any harsh run failed from Thursday on. The history is now eight days old.

**`time` was held to 250 ms,** and the promise is 5 s. It now gets that while any root's clock is wrong, or within 30 s of all having started. At other times it is still held to 250 ms.

## A second reading of three judges

| Judge | Found | Now |
|---|---|---|
| The archive stands in for a log that was not given | Sound. It is held to the receipts, and the run fails anyway | The same |
| The archive goes on from the end of a log | It hid a log that lacked its end, even if that had counted long before | Only past what was covered when the load ended |
| A restarted depot may await the archive in an epoch | It excused any restart since the backup. But a depot that has reported since, even to the lost roots, does not wait | Only if it has not. It has a test |
| The simulator lets fast starts add up (3010799) | It did so with a root in reach | Not if every hub has had a path since the start, with no loss or delay. Seed 3010799 still passes under 24 timings |

We agree with that limit's proof: with no root in reach, a week off and a clock that is a week fast leave a depot with the same bytes. It does not cover starts that are each under 25 hours ahead, with a root in reach.
Those add up too, and a depot could tell. That it [does not wait for a root then](../wrong-clock-at-boot.md#depots) is a choice. No seed draws it, and the judge would now fail one that did. It has since [been fixed](../bugs/fast-starts-added-up.md).

## Run again

Seed 7101, 40 hubs and 600 s, in release programs of b82cc27f, on a machine at a load of about 90. **Nothing was lost or misstated.** All 39,136,853 readings counted and were archived, and 1,693,053 rows and 12,288 excursions were checked.
No `logged_at` was behind. Nor did any depot lack readings, as [d0168 once did](the-harsh-run-of-0.6.md#the-88-readings-of-d0168).

| It failed for | Traced to |
|---|---|
| A mute of d0383 dropped no packet in 10.011 s | The lab. That depot has a `stale_after` of 40 s, and had nothing to send. The proof now allows for that |
| d0838 was archived 205 s behind, once | Lateness. The archive had been away for 160 s. The depot was killed some seconds after its return, and under the limit took 18 s to be welcomed by another hub. Its first report had the old figure |
| d1344 was stale from 12 s to 626 s | Lateness. It had a long backlog, and some hub was throttled for 95% of the run. It was stale before its log was damaged at 32 s, and that was repaired |

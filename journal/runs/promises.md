# Runs that checked every promise from outside

This is the log of `bench chaos` up to 523ac1b, in the order of the runs. Each was judged by [the
checker](../checker.md), which [grew stricter](checker-audits.md) along the way. [The two-hour runs](two-hours.md) are
logged separately. "Waived" is the part of depots' time in which a throttled hub excused promise 6 (progress), and
"excused" is the part in which they were then really stale.

## Clock steps and power cuts on real processes

`chaos --variant harsh` was meant to add both from outside. Killing a process loses none of its writes, since the kernel
still has them. So each node whose power is to be cut gets ext4 in a file, which is shut down without a flush. A trial
showed that a synced line survived that and an unsynced one did not; the nodes' logs showed the stepped times. The runs
are [below](#runs-with-clock-steps-and-power-cuts).

**Correction: no `harsh` run on this page stepped a clock that mattered.** libfaketime works by replacing calls to the C
library. The timestamps in the logs came through it, and they were all that we checked. The protocol's clock was read by
rustix, which calls the kernel directly. The checker also relaxed its rules during steps that had not happened. These
runs show power cuts, and nothing about clocks. The daemons now read wall time through the C library, and show what they
read as `tiertrack_wall_clock_seconds`.

## The first short runs

All of these ran on one 32-core machine that was compiling and running other things. `limit=100` lifts the traffic
limit, so that throttling excuses nothing. **No run in this table found a wrong value, a double count or a step
backward.**

| Commit | `--hubs` | `--seed` | `--seconds` | Limit | Rows | Violations |
|---|---|---|---|---|---|---|
| b47029c | 3 | 101 | 200 | 2% | 90,668 | 21 of promise 6: stale for 14 s with no hub named as throttled. See 902550e |
| b47029c | 4 | 102 | 200 | 100 | 73,142 | 2: a reset depot stale too soon. Fixed in 4342238 |
| 902550e | 3 | 103 | 200 | 2% | 89,762 | None. Throttled in 79% of answers; worst recovery 70 s |
| 902550e | 5 | 104 | 200 | 100 | 83,280 | None |
| df9577d | 40 | 105 | 170 | 2% | 633,808 | Promise 6 twice: stale for 1.4 s after a hub was cut from the roots, and for 0.4 s after the leader was killed. See 36db047. Also spoiled, as below |
| df9577d | 3 | 106 | 520 | 100 | 87,679 | Spoiled, as below |
| 0693bc6 | 3 | 107 | 240 | 2% | 82,299 | None |
| 0693bc6 | 6 | 108 | 240 | 100 | 98,559 | None |
| 001b9e0 | 4 | 109 | 500 | 100 | 105,188 | None. Its worst minute was 2.5%, with the limit lifted |
| 001b9e0 | 5 | 110 | 260 | 2% | 93,445 | 41 of promise 6: stale for 0.8 s after the leader was paused |
| 7a57b8a | 5 | 110 | 260 | 2% | 115,630 | 82 of promise 6: stale for 9 s when a dead hub restarted and so left `throttled`, and for 2.3 s after a hub and then the leader were paused. Worst recovery 111 s |
| 7a57b8a | 4 | 111 | 300 | 100 | 81,484 | None |
| 627b832 | 5 | 110 | 260 | 2% | 100,127 | 24 of promise 6: the restarted hub again. Fixed in 7a14191 |
| 627b832 | 3 | 112 | 260 | 2% | 96,057 | 33 of promise 6: stale for 24 s under a hub not named as throttled. Fixed in 7a14191 |
| c803113 | 5 | 110 | 260 | 2% | 89,310 | None. Worst recovery still 111 s |
| c803113 | 3 | 112 | 260 | 2% | 96,380 | None |
| c803113 | 4 | 113 | 260 | 2% | 98,008 | **67 of promise 6, not fixed.** After several hubs failed, depots were stale for up to 68 s, shown under a restarted hub that was not named as throttled. Their logs suggest that they waited at another. One row was 147 s behind, which misses the target |
| c803113 | 4 | 114 | 260 | 100 | 82,039 | None |
| 5704047 | 3 | 115 | 150 | 2% | 83,645 | None |
| 5704047 | 4 | 116 | 150 | 100 | 63,249 | None |

With the real limit, these small fleets were throttled in 57% to 86% of answers, so a clean run there says little about
promise 6. With it lifted, the six runs since 902550e that were not spoiled had no violation, and recovered within
5.8 s.

The tree was rebased while the program for seeds 105 and 106 was being built, so it may be that of d8c7549, which
differs in how long a new depot waits for its home.

**Two runs were spoiled by us.** The shell that had started them ended while one depot of each was paused, and those two
died of SIGHUP. The checker reported a crash, and hundreds of violations that followed from it. Two runs of the script
lost a paused root in the same way; we first suspected `up`, and then reproduced it by ending a shell.

**The lab itself crashed** at the end of seed 105, because a depot's byte count had fallen between two samples. We take
the cause to be a listing of the kernel's table made while it grew. Counts are now kept from falling, and duplicates
dropped. That run also showed that the first eight examples of a violation can all have one cause, so they are now a
second apart.

## Runs with clock steps and power cuts

The clock steps [did not take effect](#clock-steps-and-power-cuts-on-real-processes) in any of these runs.

These are runs of `bench chaos --variant harsh`, with 4 hubs except for the last, on a machine with a load of about 100.
Excused is the share of depots' time, when owed progress, in which they were stale under a throttled hub. With the limit
lifted, share is no target.

| Product | `--seed` | `--seconds` | Limit | Steps, cuts | Rows | Violations | Excused | Recovery p50, p90, worst |
|---|---|---|---|---|---|---|---|---|
| d849e5c | 201 | 300 | 100 | 31, 30 | 96,216 | None | 0 | 0.4, 2.3, 3.1 s |
| d849e5c | 202 | 500 | 100 | | | Stopped by the lab, as below | | |
| d1b1c78 | 202 | 500 | 100 | 51, 54 | 103,597 | None | 0 | 0.5, 2.3, 12.1 s |
| d1b1c78 | 203 | 500 | 2% | 46, 45 | 112,315 | None, but coverage 328 s old misses the target | 34% | 2.1, 39, 97 s |
| 7fe57be | 201 | 300 | 100 | 32, 30 | 99,388 | None | 0 | 0.5, 2.0, 5.2 s |
| 7fe57be | 204 | 300 | 100 | 31, 28 | 111,778 | None | 0 | 0.6, 2.4, 27.6 s |
| 2efed9c, 40 hubs | 205 | 300 | 2% | 34, 42 | 518,526 | None | 3% | 1.0, 4.1, 13.3 s |

The 27.6 s was a depot that lost its disk together with its hub, which the contract allows for. From 7fe57be, roots
often start with a wrong clock as well. By hand, a lone root that was restarted an hour ahead, an hour behind or 90 s
ahead kept the true `time`, and no depot was stale at any look, one every 8 s.

In the stopped run a depot could not open its log after a power cut. The log was sound. Another program's mount
namespace had, we believe, kept the dead file system alive, so mounting gave it back still dead. The lab now has a mount
namespace of its own.

## Thirty minutes at Coldway size: failed

We ran `tiertrack-lab bench chaos --hubs 40 --seed 2027` at 7a57b8a. There were 2,324 faults and 109,506,310 readings.
The checker saw 26,451 answers, and set 536,153 rows of 77 of them beside SQLite.

| Promise | Outcome |
|---|---|
| 1 to 5 | No violation. Every reading that must count did so once, and every window that must settle did |
| The 2% limit | Kept: 1.13% on average, and at most 1.46% in any minute |
| `stale` not before 6 s | **15 violations** within one second; the example kept had coverage 5.75 s old |
| 6 | **1,345 violations**: depots with a path were stale, the longest example for 138 s, while their hub was not named as throttled |
| Coverage at most 120 s old | **Missed**: 323 s |

Some hub was throttled in 91% of answers. Lag was 1.5 s at the median and 86 s at p99. Recovery was 1.0 s at the median
and 221 s at worst. The largest root peaked at 531 MB and the largest hub at 129 MB, and both had levelled off.

**This run is older than three fixes** of its time (e62f764, 7a14191 and 5704047). 7a14191 aims at this kind of
violation, but seed 113 shows that it does not end them. Under unceasing faults the system is right, but can be minutes
late without naming the hub that makes it so.

**Its close was eight minutes late,** so the closing checks were easier than they should be. The table of byte counts
had grown to 42,000 links, listing it once a second had become too slow, and the lab made up every sample that it had
missed. We emptied the table by hand, four minutes after the load had ended, to let it finish. The lab now skips missed
samples.

## The same seed again: failed, with wrong answers

We ran `bench chaos --hubs 40 --seed 2027` at e8acc15, after hubs had been given a shared pool of budget.

| Found | Cause |
|---|---|
| **4,743 rows out of bound**, of 473,159: national minima and maxima over `latest` kept an old extreme | A bug of that same day, which needed over 200 depots and an edit, so no small run had shown it. Fixed in 9fdb5ff |
| **Promise 6**: after all three roots were killed, depots of the two biggest hubs stayed stale for up to 70 s, at times with their hub not in `throttled` | The hub's message that it was throttled waited behind a long message. Fixed before the runs below |
| More of promise 6, 390 violations in all, and coverage 652 s old | From 403 s to 583 s the run was starved of processor time, at a load of 600. `nice` does nothing between sessions when the kernel groups them; we then raised the group's weight. One example came a minute after that, under a hub that had just been cut off |
| A worst minute of 3.3% | The same starvation left 180 s without a sample, all charged to one minute. Between samples, no minute was over 1.3% |
| A hub that sent 24.97% of its part while named for 90 s, against a target of 25% | Not traced |

Once it had processor time again, all 1,500 depots were stale under throttled hubs, and it took three minutes to drain
them.

## Thirty minutes, twice: passed

We ran `bench chaos --hubs 40` twice at 489d221, side by side on 24 cores with data on tmpfs. Each was run once.

| | `--seed 2027` | `--variant harsh --seed 7341`, a new seed |
|---|---|---|
| Faults | 2,324 | 2,558, with 180 wrong clocks and 221 power cuts |
| Readings; answers seen; rows compared with SQLite | 109,508,616; 25,744; 479,764 | 109,509,664; 25,224; 524,923 |
| **Violations; missed targets** | **0; 0** | **0; 0** |
| Share: mean, worst minute | 1.00%, 1.32% | 1.03%, 1.26% |
| Answers that named some hub as throttled | 98% | 94% |
| Depots' time in which that waived promise 6 | 67% | 72% |
| …and in which they were stale | 3.5% | 3.3% |
| …with only their home named | 0 | 0 |
| Answers held to all of promise 6 | 274 | 461 |
| Lag: median, p99, worst | 1.5, 12.0, 31 s | 1.6, 12.2, 24 s |
| Recovery: median, p90, p99, worst | 1.3, 6.7, 27, 46 s | 1.1, 4.8, 15, 25 s |
| Largest depot, hub, root | 20.3, 98, 366 MB | 20.8, 117, 355 MB |

The first 30-minute run had lag p99 of 86 s and a worst recovery of 221 s. But note how much `throttled` still excuses.
Most hubs are named most of the time, while the network as a whole sends half of its limit, and the hub that sent least
while named for 90 s used a third of its part. The contract names hubs that "have used up their part", and a reader who
takes that to mean all of their 2% would call many of these names false. The checker's own bar of a quarter is lower
than that.

Two small fixes came after those runs: a restarted node waits for its ports (bbed4e4), and held rows are reviewed sooner
(7d67317). They have had only these shorter runs of `--variant harsh --hubs 40`. Neither had a violation or missed a
target.

| Commit | `--seed` | `--seconds` | Rows | Waived, excused | Worst minute | Recovery p50, p90, worst |
|---|---|---|---|---|---|---|
| 7a7a49e, with the first | 7342 | 480 | 532,641 | 68%, 4.4% | 1.50% | 1.3, 5.1, 15 s |
| b89b0be, with both | 7343 | 420 | 520,972 | 68%, 3.7% | 1.44% | 1.0, 5.3, 24 s |

## A failure on the way

`bench chaos --hubs 40 --seconds 480 --seed 702027` at 30c52f2 broke promise 6 87 times, in what looks like one event:
the depots of a large hub were stale for 1.6 s while it was not named as throttled. Its oldest coverage was 131 s. The
logs did not show the cause. Two ways for a hub to drop the name too soon were then found and closed: while a refused
report waited for the next beat (06436c7), and when a sync voided the report that was to make up the delay (b5499c9).
The same command at 0c477cf, which has the first, had no violation. But it was also throttled far less, so that is no
proof.

## The last check: one passed, and one failed

The shared pool, the dial policy and the wire format then changed, so the whole check was made again at a3ee375, the
last change to the product. First came three short trials of the set-up, none with a violation or a missed target.

| Commit | `bench chaos` | Rows | Waived, excused | Recovery p50, worst |
|---|---|---|---|---|
| d1c9b07 | `--cellular --hubs 3 --seconds 60 --seed 9100` | 49,781 | 25%, 0 | 1.4, 7.7 s |
| 072b351 | `--variant harsh --hubs 6 --seconds 120 --seed 9101` | 80,370 | 7%, 0 | 0.4, 4.9 s |
| 072b351 | `--cellular --hubs 6 --seconds 120 --seed 9102` | 119,213 | 51%, 22% | 3.5, 39 s, after all roots and half the hubs were killed within 26 s |

Then we ran `bench chaos --hubs 40` for 30 minutes, on two new seeds, side by side on 11 cores each with data on tmpfs.
Each was run once. The machine's load was 35 to 99, some of it a simulation at idle priority.

| | `--variant harsh --seed 58211` | `--cellular --seed 58212` |
|---|---|---|
| Faults | 2,785, with 167 wrong clocks and 222 power cuts | 2,145 |
| Readings; answers seen; rows compared with SQLite | 109,509,976; 26,249; 592,564 | 109,514,211; 25,927; 500,206 |
| Violations of promises 1 to 5 | 0 | 0 |
| **Violations of promise 6** | **0** | **27** |
| **Oldest coverage**, against 120 s | 6.0 s | **120.5 s, a miss** |
| Share: mean, worst minute, ceiling | 1.00%, 1.49%, 1.53% | 1.15%, 1.44%, 1.45% |
| Longest gap between samples of bytes | 11.1 s, which the ceiling takes in | 1.04 s |
| Answers that named some hub as throttled | 21% | 48% |
| Depots' time in which that waived promise 6 | 3.2% | 9.5% |
| …and in which they were stale | 0.013% | 0.36% |
| Answers held to all of promise 6 | 1,525 | 1,359 |
| Lag: median, p99, worst | 1.1, 2.6, 6.0 s | 1.4, 5.1, 53 s |
| Recovery: median, p90, p99, worst | 0.4, 1.9, 4.6, 10.2 s | 1.1, 3.4, 14.8, 84 s |
| Largest depot, hub, root | 22.6, 83, 271 MB | 22.6, 72, 265 MB |

`throttled` now hides far less: on plain links it waived 3% of the time, where it had waived 72%. **The cellular run
failed, and nothing below is fixed.** Each of the 27 began within a second of one of the first two rows; only one
example of each was kept.

| When | Found | What was going on |
|---|---|---|
| 1,483.2 s | d1119 of h25 was stale for 0.04 s | h25 was cut off at 1,477.2 s. At 1,480.6 s h26 was killed, and the depot's log shows that it was trying that hub. This is the known limit on a second fault during a move |
| 1,731.6 s | d0233 of h03 was stale for 0.9 s | h03 was cut off at 1,725.7 s, when the depot's coverage was already 2.5 s old. r3 had been paused for 29 s, and h24 deaf for 9 s. No other hub or root failed during the move, so that limit may not explain it. Its 74 depots took 5.4 s to move at the median, where 3 is usual. The logs do not say why |
| 251 to 371 s | d0849 went uncovered for 120.5 s, which is also the worst recovery | It lost its disk together with its hub h16, and came back at 288 s. It waited for d0852, of the same hub, which was away until 368 s. The contract allows that, so it is no violation. The target makes no such exception, and was left as it is |

## The check repeated: no violation, and one missed target

Moves, staleness, lost disks and the wire format changed after that, so the check was made again at 53220f7, whose
product is that of 77d72e5. We ran `bench chaos --hubs 40` for 30 minutes on two new seeds, with the plain release
profile and data on tmpfs. Each was run once. They ran side by side, on 9 and 13 cores, and a two-hour run had the
other 10. The machine's load was 15 to 108.

| | `--variant harsh --seed 73105` | `--cellular --seed 73104` |
|---|---|---|
| Outcome | **Failed**, on a target | Passed |
| Faults | 2,448, with 179 wrong clocks and 219 power cuts | 2,214 |
| Readings; answers seen; rows compared with SQLite | 109,513,061; 25,871; 543,935 | 109,510,685; 26,409; 523,619 |
| **Violations**, of any promise | **0** | **0** |
| **Oldest coverage**, against 120 s | **140.4 s, a miss** | 87.4 s |
| …in a wait after a disk was lost with its hub; otherwise | 41.7; **140.4 s** | 87.4; 14.8 s |
| Share: mean, worst minute, ceiling | 1.11%, 1.43%, 1.46% | 1.11%, 1.42%, 1.44% |
| Longest gap between samples of bytes | 1.8 s | 1.04 s |
| Answers that named some hub as throttled | 42% | 41% |
| Depots' time in which that waived promise 6 | 11.4% | 7.7% |
| …and in which they were stale | 1.6% | 0.08% |
| Answers held to all of promise 6 | 1,458 | 1,475 |
| Lag: median, p99, worst | 1.2, 10.7, 32 s | 1.4, 3.9, 38 s |
| Recovery: median, p90, p99, worst | 0.6, 3.3, 24, 51 s | 1.0, 2.9, 10.9, 69 s |
| Furthest that a held row was behind a source | 217 s | 9 s |
| Largest depot, hub, root | 15.9, 81, 273 MB | 15.4, 77, 257 MB |

**The miss is not the wait for a sibling. It is throttling, which is what the target is there to bound,** and it is not
fixed. All three roots lost power at 1,496 s and again at 1,569 s. From 1,510 to 1,690 s, 18 to 38 hubs were named as
throttled at each look, one every 10 s.

| When | Found | What was going on |
|---|---|---|
| 1,611.4 s | d1027 of h21 was uncovered for 140.4 s. No other depot was over 120 s | Its own link was down from 1,472.8 to 1,580.4 s, which the figure includes. It then took 31.0 s to be covered, 1 s more than the grace, with h21 and 25 other hubs throttled |
| to 1,755.2 s | A held row was over 60 s behind for 38 depots, and 95 s at most. Those looked at were under h11, and no longer stale | r1 was muted at 1,672 s, and h11 lost power at 1,712.9 s. It is within the target, and is the worst recovery too. Why the row was held for so long was not traced |

The harsh run is worse than the one at a3ee375: lag p99 was 2.6 s there, and depots were stale under a throttled hub for
0.013% of their time. The seeds differ, and this one cut the power of all roots four times. So one run of each does not
show whether the system got worse. The cellular run had none of the brief staleness in moves that failed the last one.
Its cellular emulation said once that it was late, by 257 ms.

**The two-hour run beside them failed** (b5caf67, seed 903511): three violations of promise 6, and coverage 312 s old.
[The log of those runs](two-hours.md) has what is known. Hubs were throttled in 74% of its answers at a mean share of
1.25%, so both runs point at the [third of the limit that goes unused](../replaced/pool.md#where-the-unused-third-was),
and at what a change of leader costs.

**After the last fix**, which concerns restores only, `bench chaos --hubs 40 --seed 84127` ran once more for 30 minutes,
at a79cdbd. It passed: no violation, lag p99 4.4 s, worst recovery 42 s, oldest coverage 91 s, and a worst minute of
1.43%. `throttled` waived 8.9%. Its build had 16 codegen units, so a depot reached 19.2 MB. It does not make up for the
two failures above.

## The check at cdfb673: both passed

What [a new link costs](../cold-links.md) and [how hubs run short](../replaced/running-short.md) changed after that, and
the checker became [stricter](checker-audits.md#the-first-or-the-best-instead-of-every-one). One trial of that checker
came first: `--variant harsh --hubs 3 --seconds 180 --seed 9103` at b1d179e set 67,740 rows beside SQLite, with no
violation and no missed target.

Then `bench chaos --hubs 40 --seconds 1800` ran on two new seeds, with the plain release profile and data on tmpfs. Each
was run once. They ran side by side, on 9 and 13 cores, and a two-hour run had the other 10. The machine's load was 25
to 149.

| | `--variant harsh --seed 61873` | `--cellular --seed 61874` |
|---|---|---|
| **Violations; missed targets** | **0; 0** | **0; 0** |
| Faults | 2,465, with 168 wrong clocks and 235 power cuts | 2,431 |
| Readings; answers seen; rows compared with SQLite | 109,499,537; 26,004; 545,085 | 109,513,305; 25,956; 589,683 |
| Oldest coverage, against 120 s | 4.9 s | 6.5 s |
| Share: mean, worst minute, ceiling | 0.88%, 1.23%, 1.23% | 0.91%, 1.19%, 1.20% |
| Longest gap between samples of bytes | 3.1 s | 1.3 s |
| Answers that named some hub as throttled | 12% | 9% |
| Depots' time in which that waived promise 6 | 0.57% | 0.46% |
| …and in which they were stale | 0 | 0 |
| Answers held to all of promise 6 | 1,511 | 1,491 |
| Lag: median, p99, worst | 1.1, 2.6, 4.9 s | 1.4, 2.8, 6.3 s |
| Recovery: median, p90, p99, worst | 0.3, 1.9, 3.6, 14.3 s | 1.0, 2.4, 4.2, 7.8 s |
| Held rows | None | 2 at most, for 1 row-second in all; 69 s behind a source at worst |
| Largest depot, hub, root | 15.4, 79, 264 MB | 16.2, 78, 275 MB |

Both worst recoveries were of one depot that had lost its disk. The harsh run cut the power of all three roots three
times, the last two 46 s apart. Two such cuts, 73 s apart, were what failed seed 73105. That seed was not run again, so
this is evidence of a fix and not a proof. The cellular emulation said once that it was late, by 266 ms.

**What these runs do not show.**

- Some depot is nearly always away, so only 6% of answers were held to the second half of promise 6.
- No hub was named for 90 s on end, so the check that a throttled hub has used its part never applied. And a hub that
  skips beats after a change of leader is named while it needs only seven tenths of the limit. That stretches the
  contract's "used up their part".
- Two hours gather more expensive queries than half an hour does, and [that is harder](../replaced/running-short.md).
- `bench chaos` never restores a root from a backup, which is where the last two wrong answers were.

**The two-hour run beside them failed** (9682abd, seed 417709): 338 violations of promise 6, no wrong value and no
missed target. The eight that its record names began while these two runs were loading the machine, or just after. [The
cause](../changing-queries.md) was found later.

## The check at 095f1ff: both failed

`bench chaos --hubs 40 --seconds 1800` ran twice at 9f020d5, and twice more after the last fix. Each was run once, in
pairs on 9 and 13 cores, beside a two-hour run and compilers at low priority. The machine's load was 23 to 66. All seeds
are new but 73105, which [had failed](#the-check-repeated-no-violation-and-one-missed-target). The second pair had the
stricter checker. The first pair's records allow only its rule on hubs, and pass that.

| | 9f020d5, `harsh`, 582917 | 9f020d5, `--cellular`, 640453 | 095f1ff, `harsh`, 73105 | 095f1ff, `--cellular`, 770219 |
|---|---|---|---|---|
| Outcome | Passed | Passed | **Failed**, on share | **Failed**, on promise 6 |
| Faults; rows compared with SQLite | 2,446; 564,269 | 2,009; 524,551 | 2,448; 531,555 | 2,214; 514,018 |
| Violations of promises 1 to 5; of 6 | 0; 0 | 0; 0 | 0; 0 | 0; **23** |
| Share: mean, worst minute, ceiling | 0.91, 1.72, 1.78% | 0.85, 1.11, 1.12% | 0.91, **2.07, 2.13%** | 0.96, 1.28, 1.30% |
| Longest gap between samples of bytes | 44 s | 1.07 s | 55 s | 1.04 s |
| Oldest coverage, against 120 s | 5.7 s | 33.7 s, after a disk was lost with its hub | 8.0 s | 8.4 s |
| Time in which `throttled` waived promise 6 | 0.76% | 0 | 2.1% | 1.0% |
| Lag: median, p99, worst | 1.2, 2.9, 5.7 s | 1.4, 2.8, 6.6 s | 1.2, 2.9, 8.0 s | 1.4, 3.0, 8.3 s |
| Recovery: median, p99, worst | 0.3, 4.7, 8.9 s | 0.9, 4.3, 30.8 s | 0.3, 6.8, 19.8 s | 1.0, 4.5, 20.6 s |

No run showed a wrong value, a miscount or a step backward, or a depot that was stale under the excuse of `throttled`.
Both were [traced afterwards](#the-check-at-d81c153-both-passed).

**The 23 are one event.** r3 was killed at 1,639.0 s, and the hubs that we looked at lost their root. h35 went deaf
0.8 s later, just before r1 took the lead. It has 23 depots. The one whose violation was kept gave up on it after 1.9 s,
and was welcomed by h36 0.65 s later. h36 had reported 23 new depots 3.0 s after the fault. That depot was shown as
stale in one answer, 0.26 s after that, with coverage 6.1 s old. This is the [known
limit](../../docs/api.md#known-limits) on a hub that fails just after another fault. We did not trace why it was stale
at 6.1 s, which the contract allows, when `docs/api.md` gives 6.75 s as the earliest.

**Seed 73105 no longer starves a depot:** the oldest coverage was 8 s, where it had been 140. **But the run does not
show that the 2% limit was kept.** The lab took 188 samples of bytes instead of 1,830, 6.9 s apart at the median, and
its "worst minute" is the 90 s from 1,521 to 1,611 s. Why it was so slow is not traced; only `harsh` runs have shown it
of late. A long gap holds too few bytes and the one before it too many (0.16% after 4.6%), so counters are read at the
*end* of a slow listing, and stamped with its start. Moving each to the next stamp, and drawing straight lines between
them, gives a worst minute of 1.17%. That is an estimate, and the run stays failed.

It is also **a hole in the checker.** With stamps that early, the ceiling is no strict bound when gaps are long, so seed
582917's 1.78% is no proof either. A sample should carry the times before and after its listing, and a run with long
gaps should fail for that reason. The limit under `harsh` was last shown at cdfb673, with gaps of 3.1 s at most.

**Planted bugs.** `CORES=6 crates/sim/planted/run` caught all 14 at 095f1ff: `no-backfill` after 6,074 seeds,
`trim-open-windows` after 2,365, `mark-ignores-boot` after 2,054, and the rest within 154.

## The check at d81c153: both passed

**The 23 were a bug, and not the known limit.** r3 had been restarted 1.1 s before, and a restarted root cannot read the
last leader's clock. It returned 503 only until a depot's coverage was 6 s old, and then showed it as stale for want of
proof, where the other roots wait up to 9.3 s. That fits the 6.1 s and the single answer, though we did not confirm
which root gave it. It now waits as long as they do. A new test failed before that and passes after. The price is up to
3 s more of 503 from that root.

**The slow samples were the lab's own doing.** `harsh` stops every hub to give it a clock and a disk, so every depot
dials all forty. The firewall did not yet know the depots, and so kept a counter for each pair: about 100,000, where
4,700 is usual. `nft` took 2 s to list them, and far longer at times, probably by starting again at each new cut. Since
cdfa194 the firewall is told first, and the ceiling allows for how long a listing took. A second reader found that at
least as strict.

Each run below was made once, side by side on 11 cores each, with the stricter checker but **without that fix to the
lab**. The cellular seed is the one that had failed.

| | `harsh`, 318467 | `--cellular`, 770219 |
|---|---|---|
| Violations; missed targets | 0; 0 | 0; 0 |
| Faults; rows compared with SQLite | 2,646; 574,743 | 2,214; 509,555 |
| Share: mean, worst minute, ceiling | 0.83, 1.40, 1.58% | 0.96, 1.29, 1.31% |
| Longest gap between samples of bytes | **30 s, so the ceiling is no proof** | 1.03 s |
| Lag: median, p99 | 1.1, 2.6 s | 1.4, 3.0 s |
| Recovery: median, worst | 0.3, 8.5 s | 1.0, 6.5 s |

To trace the slow samples we added a passive counter to the `harsh` run's firewall, and listed its rules by hand. With
the fixed lab, two minutes of `harsh` at 40 hubs on seed 73105 had gaps of 1.03 s at most, a ceiling of 1.27% and no
violation. **That seed's full half-hour has not been run again.**

## With restores, damage, copies and wrong years

These are `bench chaos --variant harsh --hubs 4 --seconds 180`, seed 1, in debug builds on a very busy machine. **With the real
limit it fails.**

| Commit | Limit | Rows compared | Violations |
|---|---|---|---|
| a49ca19 | Real | 98,819 | 1,256 of progress, and 10 of reset |
| 4cbab55 | Real | 95,966 | 1,295 of progress, 204 of count, bound and reset, and one trim that did not take effect |
| 4cbab55 | `--tune limit=100` | 88,010 | None |

The first run's resets were the checker's mistake. It did not know that a depot which has trimmed past restored roots is reset, and
the later runs had that corrected. The failures of progress come while every hub is throttled and ingress is well under the limit.

In the second run a copy took a depot's place, and 416 acknowledged readings were never counted. The root had covered nothing of
the original for about 20 s when the copy started, so it [could not tell the copy from a restore](../replaced/copied-depots.md). The run without
the limit suggests that throttling caused that silence. So a slow budget can cost readings, and not only time, while a copy is running.

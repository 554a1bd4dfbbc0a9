# Runs of the simulation

This is the record of what [the simulation](../simulation.md) found, up to 523ac1b. Many of the bugs were in [mechanisms
that have been replaced](../README.md#replaced).

## The first bugs

The seeds are as they were then, and later changes to the generator give them other worlds. **None of these bugs was a
wrong count or a lost reading.**

| Seed | What was wrong | Fix |
|---|---|---|
| 6 | A new sensor was listed as silent, but left out of `stale_sources`. | One function gives both. |
| 56, 66 | A cohort kept its grant for a cell when its last contributor was parked. It was granted again elsewhere (100 of 3,000 seeds). | Close the account. |
| 1011 | With a 3 s beat, one retransmission made a depot stale. | Forward such a straggler at once. |
| 220 | One reading from 1970 made a new root refuse `?from=0`. | Show no more windows than are kept. |
| 7469 | A hub that reached a follower but not the leader spent its burst on handshakes in 7 s, and then could not recover for 30 s. | Futile handshakes must leave half. |
| 771 | A retired hub redialled without end, outside any budget. | The root says that it is refused. |
| 11531 | A hub with nothing left could not say that it was throttled. | That message may overdraw. |
| 10336 | With packets lost only on the way up, a hub heard heartbeats and kept its depots for ever. | Give up on a root that does not answer. |
| 9349 | A depot with a lost disk waited up to 2 minutes for its old hub to park it. | The root evicts it. |
| 409 | Log time that was ahead of the clock stood still after a lost disk, and left out downtime. Both hid silent sensors. | Keep it running. |
| 6806 | That fix leapt over a restart's lease, so log times were up to 1.2 s ahead. This was our own bug. | Leap only over 2 s or more. |
| 6796 | An empty depot set its clock from a message that had waited out a pause, and logged 7 minutes in the past. | Age the root's time; drop expired links unread. |
| 561 | On a small budget the same followers were dialled for ever. | Dial in turn. |
| 11218 | On a small budget the 8% margin was less than a hello and a few acknowledgements. | Keep back 700 bytes. |
| 14539 | Followers used up the spare budget, so the one root out of reach, which led, was not dialled for 30 s. | It need not leave half. |
| 17719 | A hub paused while throttled counted as live for ever, and blocked a lost disk's fresh start. | 45 s of patience. |

One more came from reading the code beside a failure: a reading dated in the future could be trimmed before a query
added later needed it.

## Seen again with real processes

Three cases had been met only here, and are now in `contract/exactly_once.rs`: a batch torn in five ways, two hubs that
claim one depot, and a depot a week behind. They found nothing.

The last was also run once at full size, at d7c3ec2: `tiertrack up` on `generate --hubs 1 --seed 1`, with a week of
readings (23.6 million) first written into one depot's log. It caught up in about 11.5 minutes, with its hub shown as
throttled and at most 19 MB resident. No other depot was stale in the looks that we read, 20 s apart. The spare budget
sets that pace, not the depot.

## Where the checker asked less

Several checks were loosened on the way to a clean run, and a clean run then hid what they excused. A reviewer judged
each against the promises, and switched the strict form back on. The last column says how many of seeds 0 to 2,999 fail
it. Each gap was then counted under `excused` in a run's last line, and listed among the known limits. One seed can
count under several gaps. Only stale depots are counted, and not the late rows that go with them. The figures are from
`sim --seeds 3000` with the product at a846f80 and e62f764. At c803113 the 21, 28 and 31 are 17, 18 and 22.

| Loosened check | The contract | Verdict | Fail |
|---|---|---|---|
| Handshakes from a hub's fourth start in a minute were not metered. | "Handshakes, start-up and replay included." | **Gap.** Each start costs up to three before the hub can learn what it has spent. Waiting would break promise 6 instead. Random plans hardly meet it, so a hand-written one does. | 0 |
| A depot need not leave a slow hub. | "A path to a working root through any hub." | **Gap.** Promise 5's "may be late" does not suspend promise 6. Coverage was up to 35 s old in 9,000 seeds. | 5 |
| Below the default limit, no progress is demanded while any hub lacks a root. | It knows only 2%, but excuses only `throttled`. | **Gap**, in a setting of our own. The excuse is wide: it covers every depot. | 28 |
| There, a hub may still be throttled at rest. | "Unless its hub is `throttled`." | Allowed. Every reading must still be counted. | 25 |
| A depot's 30 s started again when its hub failed. | "Through any hub." | **Gap.** Where nothing else excused it, it was stale until at most 9.6 s after the failure. The excuse is cut to 15 s. | 30; 21 in 15 s |
| They started again when the root's time leapt. | The promises hold through any "clock step". | **Gap**, though promise 4 forces it once `time` has leapt. No seed met it, and it was nearly restored, but the root doubts a step for ten minutes, which is longer than most seeds. A hand-written plan meets it. | 0 |
| A depot has 3 s to leave a throttled hub, and one that it is dialling counts as its own. | "Its hub" can be seen only as `hub` in `sources`. | **Gap.** Three of the 31 are at the default limit. The 3 s alone matter in 1 of 9,000 (seed 6987). | 31 |
| A merged maximum could be held with no fault. | Nothing: it never speaks of `held`. | **Restored**, as our own rule. All 2,071 calm seeds of 20,000 pass. | 0 |
| "Stale too soon" was checked to 4 s. | "It may turn true from 6 s." | **Raised to 5 s**, and counted from there to 6 s, which 3 of 20,000 seeds fail (8600, 15307, 19082). In the two that were read, a depot restarted with a full disk. | 0 |
| It is demanded only in plans that delay no message. | The same, with no exception. | **Gap.** In four seeds the coverage was under 1 s old, where our documents said "a little before 6 s". | 7 |
| A hub's own meter skips dials before it knows its budget. | "Every IP byte that hubs send to all roots together." | Allowed. The meter of all hubs counts them, though never against less than 2%. | 86 |
| No query with `previous` or `for` over `latest` is added where logs are kept for under a day. | `previous` holds "across any gap". | **Gap**, and the only one that is a wrong value: seed 542, with a retention of 0 and a `for` of 17 s. `excused` counts the 169 seeds that skip a query. | 1 |

The shorter excuse uncovered one more failure in 20,000 seeds, which is left as a violation. In seed 16693, at the
default limit, a hub that had been killed three times in 10 s and then cut off reached the root only 28 s after its path
was fixed.

Three other alarms were the simulated network's own: stall hints that never ended. We also first counted an
acknowledgement for every piece of a write.

## Sweeps of 100,000 seeds

The command was `tiertrack-lab sim --seeds 100000 --cores 12`, on a shared machine with a load of about 60.

| Commit | Violations | Time | Exercised |
|---|---|---|---|
| b2c1c77 | 21 | 6 min 16 s (37 ms of CPU a seed) | 231 simulated days, 130 million readings, 1.13 billion rows checked, 45,592 lost disks |
| 0df422d | 7 | 6 min 4 s | the same, to three figures |
| e62f764 | 4 | | after [the fix](../clocks.md#a-restart-hides-time) for six of those seven |
| 5704047 | 6 | | with the stricter checks of the audit in this entry |
| 489d221 | **11** | 9 min 43 s on 10 cores (48 ms of CPU a seed) | 230 simulated days, 130 million readings, 1.14 billion rows checked, 45,803 lost disks, 208,511 trimmed logs |
| a3ee375 | **2** | 10 min 24 s on 10 cores | 231 simulated days, 130 million readings, 1.14 billion rows checked, 45,850 lost disks |
| a3ee375, `--first 500000` | **1** | | 229 simulated days, 1.15 billion rows checked |
| 53220f7, `--first 7000000` | **1** | 3 min 40 s on 22 cores | 228 simulated days, 130 million readings, 1.15 billion rows checked, 45,406 lost disks |
| cdfb673, `--first 12000000` | **2** | 2 min 52 s on 22 cores | 229 simulated days, 130 million readings, 1.12 billion rows checked, 45,135 lost disks |
| b3d690c, `--first 13000000` | **2** | 3 min 27 s on 22 cores | 232 simulated days, 131 million readings, 1.15 billion rows checked, 45,187 lost disks |
| 9f020d5, `--first 14000000` | 0 | 3 min 46 s on 22 cores | |
| cdfa194, `--first 15000000 --seeds 30000` | 0 | | |

No run in this table had a wrong value, a miscount, coverage that moved back or a panic. Between the first two, what
mattered was two changes to the simulation itself: 3 of the 21 were a stall hint that outlasted a pause, and 10 were
"stale too soon" where the root had no proof of freshness, mostly after its own clock had gone back.

The run at 5704047 also *excused* known limits, in this many seeds: stale after a hub failed, 671; near a throttled hub,
508; under a tight limit, 431; before 6 s, 265; at a slow hub, 188; after a leap of the clock, 2; over the limit in a
crash loop, 8. In 3,348 it left out a query with `for` over a trimmed log, the audit's one wrong value. That is
[fixed](../held-for.md), as are its two held rows, seeds [42027](../replaced/lost-disks.md#a-query-that-the-depot-never-heard-of)
and [59164](../extremes.md#the-loser-is-removed).

The run at 489d221 leaves out no query, and excuses far less, which is why its 11 cannot be set against the 6. It met
the [known limits](../../docs/api.md#known-limits) in this many seeds: stale in a double fault, 299; under a tight
limit, 77; with rare heartbeats, 54; early on a slow link, 20; over the limit in a crash loop, 12. Another 180,000
seeds, at four commits on the way, had no wrong value either. Yet one of those commits had [a wrong maximum](review.md),
in a path that no seed was then large enough to take.

Ten of those 11 were stale depots, [since traced and fixed](../replaced/stale-with-a-path.md). The other was seed 71369,
with no fault: a sum with a relative bound was near zero, with parts of both signs, and its row was held for over 10 s.
The root narrowed the hubs' rate once, not far enough, and looked at a held cell again only every 30 s. Now it looks
every 2 s.

Seeds below 160,000 guided those fixes, so the second run at a3ee375 is the fairer one. Neither had a wrong value, a
miscount, coverage that moved back or a panic. The fixes changed no check and no excuse.

| Seeds that met a known limit | 489d221 | a3ee375 | a3ee375, from 500,000 | 53220f7, from 7,000,000 |
|---|---|---|---|---|
| Stale in a double fault | 299 | 160 | 162 | 74 |
| Under a tight limit | 77 | 23 | 28 | 18 |
| With rare heartbeats | 54 | 33 | 26 | 21 |
| Early on a slow link | 20 | 22 | 14 | 4 |
| Over the limit in a crash loop | 12 | 10 | 4 | 2 |

**Failing at a3ee375.** Each is a depot with a path that is stale. They are [since
fixed](stale-seeds.md#the-last-three-and-what-fresh-seeds-found).

- 63307 and 89544, at `limit=0.6`. The depot waits at a throttled hub, and its old hub should be named. But a report of
  the old hub's had itself waited for budget, for 3 s and for over 30 s. Ages in a report count from when it was made,
  so the root took the depot for current, and forgot where it waits. The root needs to know how late a report is.
- 597395, with the default `beat` and `pulse`, and one fault. A hub is cut from the root, and its kernel gives no hint
  of a stall. It lets its depots go 5.2 s after their coverage, and the move takes too long on links of 0.2 to 0.4 s
  with 4% loss.

**A false alarm.** With the default settings, seed 1070755 said that a depot had logged into covered time. It had been
restored from a copy with the very same readings, and had not yet connected, so the contract allows that. The oracle had
credited the lost disk's last report to the copy. It now credits a report only to a disk that sent it.

**A row held with no fault**, in 1241167 (default settings) and 1513987, is left as a violation. Lost packets made a
depot move, and an average was held as it did. That breaks our own rule, not the contract, since a held row states its
older coverage.

**Failing at 53220f7.** That run was made once, on seeds that no fix had seen. Seed 7056251 has `pulse=2`. A guest's hub
is paused just as it dials home, over a path that takes 2 to 4 s on the way up. Home's welcome wins, the old hub wakes,
and the adoption has to start again. The depot is stale with its coverage 17 s old, and never tries a third hub that is
well. It was [fixed later](stale-seeds.md#the-three-of-the-two-hour-run).

One in 100,000 is not a bound. Other sweeps just before this one found [two wrong
answers](stale-seeds.md#the-last-three-and-what-fresh-seeds-found), each in a single seed, which all the runs in the
table had missed.

Of the two at cdfb673 and the two at b3d690c, [one each is fixed](stale-seeds.md#four-more-seeds). The other two still
fail, so a sweep that finds nothing has only been lucky with its seeds.

## Wrong rows and needless resets in a million seeds

A million seeds at 7b668ab had about 900 violations that concerned rows or resets. Their logs were not kept, so we looked
again with new seeds, and with plans that had three times the corrections to the fleet, or storage faults in every one.

| Violation, and its count in the million | Cause | Outcome |
|---|---|---|
| Out of bound (389), a better group left out (89) | A sensor that was being moved counted at two depots, and a ranking by sensor took the greater value whatever its aggregate. | Fixed in 3839def. With that switched off, 30,000 seeds give 13 and 4. With it, 117,000 give none. |
| A reset without a lost disk (390) | Mostly [readings that a new layout looked up needlessly](../damaged-logs.md#wrong-guesses). Also, a relabel gave a depot its first part in an open window, which it tried to rebuild from a trimmed log. | A gap is now needed only if one of the window's own sensors read in it. |
| The same | A root whose clock was an hour slow started a query before what the simulated logs keep, which is seconds where real ones keep a day. | The simulation applies the root's limit on a slow clock in proportion. |
| A row not current (21) | A second lost disk applied the first one's loss again, and held for good the rows of a group that a relabel had started in between. | A reset holds only queries that the depot had not reported on. |
| Held with no fault (5) | In all four cases that we found, lost packets had moved depots. A mean's width, or a maximum's ceilings, stay at the old hub until its next report. | The contract allows that. A hold is accepted for 4 s after such a move, and holds are now forbidden in every plan until its first fault. |
| A wrong `covered_to` | The checker did not know that putting a rule also lets later queries leave out retired sensors. | The checker was corrected. |
| A settled row not exact (1) | Saved totals that had counted a range which new roots left out. | Fixed in 707e022. |

We did not meet an uncertain place (8), an interval that misses the truth (6), a missing row (2) or a wrong `stale_sources` (1)
again. The first two fit the moved sensor, and the others the checker's mistake, but that is a guess.

**What a reset still excuses.** The checker used to let any row fall behind if its window was open at a reset, and a held
sliding row for ever. It now excuses two cases, both among the [known limits](../../docs/api.md#held-rows-and-clocks).

- A lost disk had covered readings in a query's windows before the depot had reported on that query. The readings are gone, and a
  row's coverage cannot have a hole, so the row cannot be both current and right. It must show no coverage of that depot, and
  a sliding row must be freed once the windows that had begun by then have slid out.
- A relative bound has shrunk below the width that a lost disk left in a tumbling window.

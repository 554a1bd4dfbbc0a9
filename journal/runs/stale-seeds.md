# Seeds in which a depot with a path was stale

This is the log behind [a replaced decision](../replaced/stale-with-a-path.md), and it describes the code as it was up
to 523ac1b. Each seed was read with `tiertrack-lab sim --first S --seeds 1 --shrink --trace`, adding `--forbid GAP` for
those that the simulation excused.

## The first twelve

| Seeds | Cause | Fix |
|---|---|---|
| 83858, 22053, 408209 | With no leader, a hub replaced each idle link every 15 s, at a tenth of a minute's budget each. Then the new leader hung up on it, as a root does when it leads again. Dialling that root counted as futile, and needed budget that was 30 s away. | Probe an idle link with a few bytes, and never close one unless the next can be paid for. Futile handshakes are paced, not barred. |
| 93970, 51954 | Reports were held up on the way to the root. Only a heartbeat that lacks them shows that, and heartbeats were 4 s apart. | A heartbeat that goes for want of a report is followed by another in 2 s. It costs nothing when calm. |
| 12961 | Guests went home to a hub that was seconds from the root. The answer to one visit's lookup made the next visit seem prompt. | For 10 s after a slow lookup, welcomes say `slow`. |
| 8169, 29383, 43168, 66789, 99395 | A throttled hub could not afford to look up its guests. So the root did not know that they waited there, and did not name their old hub. | It sends their names as a 113-bit set, which may overdraw. A depot that only shares a bit, and is offline, gets its hub named for 20 s too. |

The twelfth, 303185, already passed at 7488646. In 51954 the hub also became throttled, and the news of that was held up
with its reports. A throttled hub never calls itself slow, so that pair of troubles is made rarer, not impossible.

Our first reading was that nine of them were spent dials. That was wrong for five: the dials had emptied the account,
but the promise was broken by the missing label.

## What the fixes uncovered

Every change moves every seed's timings, so each sweep found new ones. Two came from tests that we wrote for other
causes.

| Found by | Cause |
|---|---|
| 23265, `limit=0.6` | **Stale too soon.** Configurations that came unasked passed for the answer to a lookup, so a hub that had been paused trusted a clock that was 14 s old. |
| 120954 | A dead root refuses dials, so they are cheap and frequent. They counted as the turn of a silent root, which was never dialled again, and led. |
| 102956; 23039 and 24467 at `limit=0.6` | A hub stopped being named too soon: before a catch-up's last step, while a refused report waited for the next beat, or because a depot reported once more to its old hub after the new one had asked for it. |
| 227, 20149, 21236 | A link to the root that timed out was taken for an election, and the hub kept its depots for 3 s more. These were *single* faults, excused only because something harmless had happened just before. |
| 40516, 78723 | This was our own bug. The lookup of a depot that had left stayed open, so the next seemed slow, and depots at a truly slow hub declined the only quick one. |
| A test | A heartbeat that was seconds late ended the hub's doubt, and called off its depots' search. |
| A test, and a run on 50 machines | A hub that was back from a cut dialled the other roots at the pace meant for silence. Now one answer makes it dial all, the last leader first. So does doubt of the leader. |

A review then found that a root that refused dials could starve the paced handshakes too. Three seeds of 200,000 still
failed.

## The last three, and what fresh seeds found

| Seeds | Cause | Fix |
|---|---|---|
| 63307, 89544 | Ages in a report count from when it was made. One that had waited for budget made a depot seem current, so the root forgot the throttled hub where it waited. | The gate moves a report's stamp up to its arrival, and adds as much to each age. No format changed. |
| 597395 | A link to the root timed out, after 2.5 s, and the hub then gave an election 0.75 s more. If it timed out on a lookup, 3 s more. | Let the depots go at once. |

That was not enough for 597395. Our next, unrelated change gave it other timings, with three lost packets in one move,
and it failed again. It passes since depots [stay fresh for longer](../replaced/margin-of-a-move.md).

Seeds draw their settings, and few get the defaults. With the defaults fixed
(`--tune pulse=1 --tune beat=2000 --tune limit=2`), 3 of the next 20,000 failed. So each later sweep took new seeds, and
we also read what the excuses covered. A seed marked * needs those settings.

| Seeds | Cause | Fix |
|---|---|---|
| 1405924* | **A reading was covered but not counted.** A depot learned of a new sensor at one hub, logged it, and fell back to a hub that had not heard of it. | It refuses a layout that lacks a sensor it knows. A root that is restored from a backup lacks it for good, so at first we refused for 30 s only. A pause of the old hub defeated that timer, and two pauses the next. Now a welcome says which restore the root comes from. The test of that found an older bug: a hub whose cursors matched the backup kept its newer layouts, and the root refused its reports for ever. It now starts afresh. |
| 1242578* | **A quiet sensor was not listed at 10 s.** A log clock that was ahead lost 0.6 s in one step, after a long time without a hub. | It loses time evenly. A second reading found the same. |
| 1147688, 1217510* | A search for a quicker hub ended when its last hub had been *dialled*. One that came after a dead hub was never asked. | The round ends when that hub has had time to answer. |
| 1016283* | A guest went home to a hub that heard the root 3 s late, still took it for a member, and so welcomed it at once. | A late heartbeat makes welcomes say `slow`, as a late lookup does. |
| 1012112*, 1042228* | A depot that lost a packet missed its hub's report, and was 4 s old at the root by the next. | A beat's first straggler is forwarded at once. |
| 1043761*, 1055935* | The brief wait went to the first hub to connect, but home is asked first, and had the full 3 s. | It goes to the first that is asked. |
| 1021534, 1028095 | At `limit=0.6`, probes of two followers took the budget's whole refill, so the leader was never dialled. | No probe unless a dial can be paid for too. |
| 1024343 | A depot with a slow clock waited 30 s for a welcome, and only then began its 12 s of doubt in the root's time. | The wait counts. |

Stragglers cost reports. In 600 s a hub of 38 depots sent 300 with no loss, 325 at 1% and 408 at 4%, on round trips of
150 ms.

| Default settings, the same 40,000 seeds from 1,040,000 | Double faults | Stale with no excuse |
|---|---|---|
| eec4bd2, the last three fixed | 23 | 1 |
| With the longer freshness and quicker moves of d4f81ef | 10 | 0 |
| With stragglers and the first ask, too | 9 | 0 |

So the last two fixes closed their own seeds, and did not measurably change the total. We read all 13 seeds of the last
two rows. Every one has the slowest links, and in most a second hub fails while the depot is moving to it. Each dead hub
takes up to a beat to notice, so that gap stays while a depot reports through one hub at a time. **No excuse could be
removed.**

## The three of the two-hour run

The run at b5caf67 (seed 903511) broke promise 6 three times, and its record names two. We traced those from the record
and the nodes' logs. No later commit had touched either cause.

**d1249: a hub with too little budget to keep a spare link.** The depot was stale for 7.2 s, but its hub was named as
throttled for all but the first 75 ms.

| When | What |
|---|---|
| 55 s before | r3 was restarted. h31 was short of budget, and a link to a follower waited for budget to spare, so by the timing below it had none |
| 0 | The leader was paused. r3 led 0.9 s later, and the hubs that had a link to it moved at once |
| 4.8 s | h31 gave up on the old leader and dialled r3. Most hubs were in the same state, and took 2 to 6 s |
| 5.7 s | d1249 turned stale, at an age of 6.9 s. The hub had not yet reported, and was waiting its usual 0.5 s before saying that it was throttled |

A link to a follower now waits 20 s at most, since the handshake has to be paid for at the next election anyway. And a
hub whose last report is 5.5 s old says at once that it is throttled. Our first version said so even with no depots at
all, which an older test caught.

**d0062: a change of queries on a starved machine. This is not fixed.** A hub reports nothing from such a change until
it has all its new configurations. h01 had 131 depots, and its reports were 6.6 s apart. The depot had the least leeway,
and was stale for 0.2 s at most. Over twenty hubs were late in answering their depots in those seconds, and the run had
140 spells of 4 s in which ten or more were, so the processors were far overloaded. To see how much that matters, we ran
3 hubs with `--skew 4`, all nodes and sensors on **one** core, and added six queries, each just before a beat:

| | Oldest coverage under the largest hub |
|---|---|
| The core to themselves | 2.1 to 2.2 s |
| Six busy loops beside them | 3.1 to 3.2 s |

The real fix is to go on reporting under the old configurations. But a change renumbers the values that the root keeps
for each depot, so the root would need both numberings. Holding welcomes back until the report has gone would help a
little, but a crowded hub would then hold every old and new layout at once. We built neither. What starved the machine
was most likely [the change itself](../changing-queries.md), which we found only a run later.

**Seed 7056251** took the first hub to welcome it, over a path that took 3 s, and stopped looking: with `pulse=2` no
answer was overdue, and a hub calls a link slow only after several reports. But the depot has just timed its own hello.
It now goes on looking after a slow welcome, unless a prompt heartbeat follows.

**Seed 8014060** went 0.2% over a hub's own part of the limit, with nine handshakes in a minute. The hub counted 1,000
bytes for each, which is what we [measured](../handshake-bytes.md) without loss, and the simulation counts 1,210. We
left the simulation alone, and the hub now counts 1,150. Of 960 hand-made plans that break a hub's links again and
again, 494 went over before and 2 after. Both of those end in a restart, as seed 4000892 did: the new run cannot know
what the old one spent on dials that no leader saw.

**Fresh seeds after these fixes.** `sim --first 9000000 --seeds 100000` at aad80d1 had no wrong value, and **two
violations, neither fixed.** Excuses were met by 77 seeds for a double fault, 20 for a tight limit, 14 for rare
heartbeats, 5 for a slow link and 4 for a crash loop.

| Seed | What happened | Why it stays |
|---|---|---|
| 9013533 | A guest was being called home over a path with a round trip of 1.38 s. A lost packet made its own hub seem silent just then, so it took the welcome. The first adoption was refused, and it was stale 7 s later | The slow-welcome rule starts at 1.4 s. Starting it at 1 s passed this seed, but caught welcomes that had only lost a packet, and 597395 failed again. Asking for a slow handshake too missed this seed, whose handshake took 0.87 s. Neither is kept |
| 9079619 | A depot whose clock was an hour ahead logged a reading from the future, and lost its disk. A query was then added, and the window of that reading is held | Nobody has that reading any more, so the row cannot be proved |

## Four more seeds

| Seed | Cause | Outcome |
|---|---|---|
| 12038949 | **Stale at 5.8 s.** A depot moved just after a change of leader, and its first report was lost. Its new hub told the root of it with no age, and that replaced what the old leader had known | Fixed: such a report leaves the old confirmation alone. Our first version did so even when the cursor moved, and so let [one lying depot silence a restarted root](review.md#a-sixth-review-99f086e-d94d9aa-and-9f020d5) |
| 13028804 | A hub's way up was blocked. The next heartbeat lacked three reports, but acknowledged the one before them, and so passed for an answer. With that fixed, the first depot to leave caused a sync, which passed for one too, and called the others back | Fixed, for two or more reports that are stuck. Counting a single one failed seed 1055935, where a hub was only slow. It changed nothing that we could measure: 7 and 8 double faults in 20,000 seeds |
| 13061945 | A lone hub, restarted amid slow links to the roots, had spent its budget on dials | Not fixed. It is of the known limits on handshakes |
| 12037509 | A windowed query came while the root's clock was 40 s behind, and a depot's disk was lost. Its first windows lay in the past, and are held for good | Not fixed: see below |

For the last, we tried starting the query after the readings that the root knew to be lost. That missed the seed, whose
loss comes to light only later. Then we let the root give way when most depots were well past its time. That broke the
check on `since`, which the contract holds to the next window to start, in that case and in two tests of a query that
commits late. By the root's own clock the two promises conflict, so we keep the one whose breach is only a late row.

## The excuses that stay

The contract allows none of them. A tight limit and rare heartbeats arise only with settings of our own, and `stale`
before 6 s [cannot be had](../clocks.md#what-cannot-be-had) on a link that is always slow.

**A tight limit.** At 0.6% a hub has 8 KB a minute, and greeting three roots takes half. But the root has a copy of each
account, so it now names a hub that has lost its link and has no room for two handshakes. With
`sim --first 20000 --seeds 5000 --tune limit=0.6`, that and the fixes for 23039 and 24467 took the excused seeds from 48
to 14, and violations from 8 to none. The root still cannot see what a hub spends while it is cut off.

## After the redesign

At 0cd2ce0, 50,000 new seeds had 40 stale depots and 7 that never went home. We shrank each, and read the traces of about half.

| Seeds | Cause | Outcome |
|---|---|---|
| 20000137 | A dead run's hello came after its successor's, which was then shut out | Fixed, with a script |
| 20006080 | The root placed a dead process again every 0.6 s | Fixed |
| 1268 | A depot that had missed a report was called home | Fixed |
| 1888 | An answer to a call looked like the last, and was not passed on | Fixed |
| 20010456, 20024313, 1875 | A dead process's request, or a copy's, hid the one that mattered | Fixed; the second has a script |
| 21022251 | The same for a retired depot that was brought back | Fixed |
| 20024790, 20037935 | A depot in no hub's cohort reports to a hub that the root cannot hear. Nobody judges it, so it is never called | Not fixed. The root should call such a depot when it gains a standby link |
| 20049304, 20008468 | The last step of a long backlog | A known limit |
| 20032132, 20042467 | A root restarts an hour ahead | A known limit |
| 20018119, 21001283 | The budget stops reports just below 75% of the limit | [A known limit](../one-budget.md#what-it-still-gets-wrong) |
| 20016098, 20018242 | A beat of 3 s, with a run of lost packets or a pause just before a report | No slack is left at that setting |

The rate fell from 8 in 10,000 seeds to 4, and rose again when a depot was allowed to keep its place against a copy for longer while the budget is
short. That change stopped readings from being lost, so it stays. [The figures of 0.4.0](release-0.4.0-figures.md#in-simulation) have a later sweep.

## Sweeps after the fixes to 0.2.0

A seed has several worlds, and counts once here. "Other" is any violation but a stale depot with a path.

| Build | Seeds | Stale | Other |
|---|---|---|---|
| b309a77 | 8,000 from 77100000 | 3 | 2 |
| 343f34c | 20,000 from 88200000 | 10 | 15 |
| 94a9661, before its last rebase | 8,000 from 77100000 | 5 | 2 |
| The same | 20,000 from 88200000 | 4 | 6 |
| 33b934f | 6,000 from 77100000 | 2 | 1 |
| About b88c546 | 8,000 from 5510000 | 5 | 3 |

The system's bugs among them are in [one file on copies](../bugs/hub-speaks-for-the-wrong-process.md), [one on hubs](../bugs/hub-not-heard-by-its-root.md) and
[one on restores](../replaced/restore-mistakes-a-retired-sensor.md). Nine were mistakes of the simulation itself:

| Seeds | The mistake |
|---|---|
| 88204611, 88206007, 88208269, 88209860, 88214440 | It held a new disk to the readings that the last had logged, when a rule's end was moved |
| 88201322, 88202776 | It took every report to confirm in, though a step of a catch-up says when it cannot. Such a report now keeps no depot fresh either |
| 88207119 | After a power cut its disk passed for full, and could still be trimmed |
| 88215261 | It took a new rule not to be for a sensor whose retirement the depot was not yet covered past. Our first mending of that failed 88204217 and 88209007 |

These were read, and are not fixed:

| Seeds | Cause |
|---|---|
| 77104291, 77104177 | One or two hubs hear the root slowly for good, and a depot is moved to them in turn |
| 77106294 | A depot stops amid three new rules, and its hub's depots are recalled. It is a known issue |
| 88219563 | A lone hub keeps restarting under a limit of 0.6%, and has nothing left to dial with |
| 88208681 | Under a limit of 1%, damage cuts the last step of a long catch-up in two |
| 88211498 | A beat of 3 s, and lost packets |
| 88219635 | A copy is welcomed after 10 s of silence from a depot that has had no reading covered since it started. That is by design, since it may be the copy itself |
| 88200456 | Erratic sensors have drained the budget for tightening their bounds, and the depot then loses its disk. It is a known issue |

We also drew 600 worlds with heavy traffic, in which the roots are restored or are down for minutes and hubs keep restarting. None went over the limit. Two had stale depots below three
quarters of it, after four and eight restores in about a minute, since each restore makes the minute that it inherits up to 10 s younger.

Since then these have been fixed: [77106294](../bugs/stopped-depot-holds-up-a-new-rule.md), [88219563](../bugs/restarted-hub-saves-up-unnamed.md) and [77102871](../bugs/moved-to-the-slower-of-two-hubs.md).
Seed 5323 is [a known issue](../bugs/late-report-delays-a-reset.md).

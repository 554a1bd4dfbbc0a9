# Reviews of the protocol

Up to 523ac1b, the code was reviewed six times, mostly by someone who had written none of it. The reviews found wrong
answers that no run had shown, and many faults of progress, mostly in [mechanisms that have been
replaced](../README.md#replaced). In this record, "we" is the reviewer, and "now" is the time of the review.

## The first review

The reviewer went through the protocol, the root group and the daemons, one promise at a time, and looked for what the
simulation and the benchmarks do not do. Their fleets are small or tidy, their faults are a few dozen, and their kernels
notice a dead path. Each suspicion was then tried on real processes (`tiertrack up --no-sensors`, with TCP proxies that
delay or swallow bytes), or as a hand-written plan for the simulation. Those plans all failed before their fixes.

**No wrong value, lost reading or backward coverage was found.** Every finding is about progress or the traffic limit.

### Found and fixed

| What was done | Before | Cause, and fix | After |
|---|---|---|---|
| A proxy swallows what 8 depots send, and passes what their hub sends | One depot moved every 10 s, and 3 were still stale after 52 s | The proxy acknowledges, so no kernel complains, and the hub went on sending heartbeats. A hub now keeps silent to a depot whose report is overdue | All moved in 3 s, never stale |
| 300 queries are added, 20 a second | All stale for 76 s, the first 52 with no hub in `throttled`. In simulation, 600 broke the limit | Each change sent each hub a sync, whose acknowledgement no governor can hold back. The gate now gathers changes | Never stale. The worst minute used 10.4 KB of 28.8 |
| A hub restarts, 2.2 s of round trip from its root | It never connected | Dials lived 2 s. One that is replaced now lives to 10 s, beside the quick ones | Fresh in 10 s |
| One batch holds 200,000 late readings, each in its own window, under 13 windowed queries | That depot never reported again | No cursor can fall inside a batch, and its entries exceeded a frame, so every hub hung up. Intake now rejects what is past a million entries | The rest can be sent again |
| A hub fails, and fails again soon after its depots are home | They came home after 18, 28 and 64 s, on the way to 15 minutes | The wait before going home doubled almost without limit, though the contract asks only that home "has stayed healthy" | At most a minute |
| All 8 hubs lose the root for 150 s, and one that is not home gets it back | Stale for over 30 s | Fallbacks were by then asked once in 51 s. Up to ten hubs are now all asked within 25 s | Fresh within 30 s, whichever hub |
| A guest at a throttled hub is called home before its first report gets through (seed 561) | Stale, with its hub no longer in `throttled` | The home's lookup overwrote the record of who had kept it waiting | Named until it reports |

Our first fix for the stream of queries was only half right. Gathering syncs kept the limit, but the depots still went
stale: every change voids the reports in flight, and a hub needs two quiet round trips to get one through. So the leader
also takes no changes for a second after each gathered sync. A script that changes queries without pause runs at half
speed.

### Known, and left

- **With over ten hubs, promise 6 can be missed when most have no root.** A depot then asks a new fallback only every
  51 s. Its home and the last two that it asked answer at once. Asking forty hubs in 25 s means 1.6 handshakes a second
  from every depot for as long as the control room is down.
- **A late reading costs ingress even if its window is past keeping.** Only the root knows its horizon. A depot that
  guessed it from its own clock would drop good readings when that clock is a year out.
- **`stale` can turn true before 6 s on a slow path.** Freshness is a lower bound that gives away the delay from the
  root down to the depot, and there is 0.6 s to give. The same limit keeps a quiet sensor within 10 s when a clock is
  ahead.
- **Guests are called home even when both hubs are throttled.** With 800 exact, random rows on two hubs, such moves left
  some depots over 100 s behind. Both hubs were in `throttled`, the worst minute was 47.5 KB of 57.6, and all were fresh
  within 21 s of the load ending.
- **Refunds leave the limit to a margin in one case.** An absent home paid up to 90% of its budget for its depots, and
  the leader cannot see what that home spends meanwhile on dialling in vain. We could not make the sum break: 30 wild
  depots, 10 to 150 exact queries, home cut from the leader of 1, 3 or 5 roots, 13 simulated runs. That is not a proof,
  so the home now pays only up to 75%.
- **An old copy that lacks no covered reading is not seen as one,** so `reset_at` stays null. Every answer is still
  right.

### Suspected, and dismissed

| Suspicion | Why not |
|---|---|
| Sensors that post every 5 s flood the root with `silent` changes | 1,480 of them on one hub cost 7.6 KB in the worst minute. They fall silent together, and that codes well |
| Odd names and labels | Spaces, accents, commas, quotes, a byte-order mark, empty labels, a hub named `r1` and a depot without sensors all worked |
| A query with 5,000 groups stalls a small network | Two were added at once over 5,000 steady sensors, and answered in 1.6 s, unthrottled |
| A root in a crash loop makes its hub break the limit | 20 restarts in 42 s: 18.5 KB of payload and headers in the worst minute, and the hub was named as throttled |
| The simulation's meter was weakened for refunds | Its meter for one hub believes that hub's own count of refunds. Its meter for all hubs, which is the contract's rule, takes none |
| A depot's input can panic its hub, or the root | Indexes are checked before use, and sizes are capped 24 bits below the root's own cap. A depot is trusted for its own values, and a hub for its cohort's |
| A shared frame serves an older version | It is reused only for readers who asked before its barrier began, and the cached frame only moves forward |

### A second checker

A throwaway script, written from the contract alone, ran 22 random networks of real processes for about 140 s each: 1 or
3 roots, 1 to 3 hubs, kills, pauses, proxies, and wiped or old folders, with sensors that post rarely, late and early,
and sums that hover about zero. It compared about 780,000 rows with SQLite, and checked `readings`, `silent`, coverage,
`logged_at` and progress. Its one complaint was that a depot was shown as stale the moment that it was reset, which the
benchmarks had found too. The last 12 networks, run after that was fixed, drew none.

## A second review, of one day's changes

Another reader who wrote none of it went through everything after d849e5c: the refund pool, syncs sent as differences,
configurations sent unasked, revised layouts, counted peaks, trimming, full disks and the new ways of leaving a hub.

### One wrong answer

**After any change of queries or fleet, a national maximum over `latest` could never fall again.** When a depot's cursor
reached a newer version, the root gave *all* of that depot's parts to their rows again, not only those of new queries.
That had been harmless, since a maximum of the same part twice is the same. But d183272 began to *count* parts, so each
now left a copy behind. A root restored from a snapshot counted afresh, and so disagreed with the others as well.

A run of 40,000 simulated seeds had shown no wrong value, because parts were counted only for rows of over 200 depots
and the simulation has about ten. It was found by reading, and minutes later by `bench chaos --hubs 40 --seed 2027`,
with 4,743 rows out of bound. The first fix was to the threshold: most of a small fleet now counts as many.

| `tiertrack-lab sim` | Violations |
|---|---|
| Seeds 0 to 199, new threshold, with the bug | 7: five out of bound, one interval without the truth, one restored root that differs |
| Seeds 0 to 999 and 300,000 to 314,999, fixed | 0 |

It is now the planted bug `count-peaks-twice`. **A path that is taken only above some size is not tested by small
worlds.** The other such threshold in the root's state, `MANY_HOLDERS`, was set to 1 for 3,000 seeds, with no violation.

### Suspected, and dismissed

| Suspicion | Why not |
|---|---|
| The pool pays late, so a minute can hold two minutes' refunds | Bytes of a minute that are not refunded by its end are still in the hub's own account at its end, and that is bounded |
| Lost, late or repeated refunds break the limit | Three hubs, throttled by 170 exact queries over wild sensors, met two minutes each of elections, kills, pauses, 4 s links, deaf links and edits. No minute was over. The plan was thrown away, as too slow to keep |
| A promised configuration never comes | It follows its sync in the same queue, and a new link promises nothing |
| A depot that has given up on slow hubs misses one that fixes | Both hubs 2 to 4 s from the root for 60 to 400 s, and then one fixed: no violation in 12 simulated runs |
| A short sync stands for unbounded memory | Rows that are carried over are paid for in the frame's length |
| Revised layouts differ from compiled ones | Both are ordered by their content alone, and the simulation compares a restored root byte for byte |

Not proved either way: a refund that is committed while its link is dead never reaches the hub. That cannot break the
limit, but the root then thinks that the hub has more room than it has.

### Did any test get weaker?

Every change to the judges, plans, scripts and system tests after 5704047 was read. Most made them stricter.

| Change | Verdict |
|---|---|
| A hub's own meter allowed its budget and 8.7%. Under a tight limit that is 103% of its part, and no other meter applies a tight limit | **Weaker, and restored.** The 1,532 tight seeds among the first 6,000, and 135,353, pass at 100% |
| A renewed transcript of `reparent_in_flight` no longer showed the one window that the script is about. `show` printed whichever windows were last looked at | **Weaker, and restored.** It prints them all |
| A report that is `behind` confirms only the moment that it reaches | Justified. It excuses `stale` for such a depot, and is stricter about calling it fresh |
| Any fault now counts as a hub's failure for a depot that is linked to, or dialling, a hub without a path | Slightly wider, but it excuses only a double fault or rare heartbeats, where the old rule excused every failure and every slow hub |
| `StaleWithRarePulses` applies to 72% of seeds, since they are drawn as before and the default changed | No weaker than before. With `--tune pulse=1 --tune beat=2000`, 3,000 seeds had no violation, and 5 used the double fault |
| Merged extremes, and their planted bug, are gone | Justified: so is the setting |
| The retention test spreads its readings over days | Justified: a day of them is now kept on purpose |
| The checker excuses a log time that is ahead for ever after a wrong clock, and staleness for 30 s after `time` jumps | Justified: log time cannot go back, and a jump under true clocks is itself a violation |
| The meter skips samples when it is late | Justified: the ceiling that is gated can only rise by that |

## A third review: 7488646 to a3ee375

A reader who wrote none of it went through every change to the product: the new pool, pieces and asides, smaller models
and measures, snapshots by replay time, and the new ways of dialling.

**No wrong value, lost or double-counted reading, or backward coverage was found.** The random plans have a dozen
depots, seldom empty the pool and never have five roots, so three throwaway changes to the simulation went where they do
not.

| Change to the simulation | Runs | Result |
|---|---|---|
| `CHARTERS_AT_ONCE` 2 for 48, and `MOST_CHARTERS` 3 for 1,024, so that both are reached | 1,000 seeds early on, and 1,000 at a3ee375 | No violation |
| The same, with every seed a flood: 3 hubs, 15 wild depots, over 130 exact queries, faults of hubs, roots and links | 132 seeds at b158e99, 150 at 072b351, 27 at a3ee375 | The worst minute used 95% of the limit. One early seed said `Throttled(false)` too soon, and passed after 06436c7 |
| One hub, and 4 to 23 kills, pauses, resets and elections of roots, up to 5 s apart | 500 plans each with 3 and 5 roots | See "Left" |

### Found and fixed

| Finding | Shown by | Fix |
|---|---|---|
| **A dead root kept a hub from the live ones.** After a round of futile handshakes, the next waited for a well-filled budget. Dials to a root that refuses, 60 bytes every 0.9 s, ate most of the refill | One root dead, one paused, and the links of the third broken 3 to 11 times: 15 of 400 plans broke promise 6 at the default limit. Four are now a test in `sim/cases` | The wait ends after 15 s. None of the 400 then took over 20 s |
| **An older root's log was replayed under new rules.** The snapshot's version had risen, but not the log's or the group's, though there was a new message and a claim now keeps a cohort live. A root with no snapshot yet would have started, and old and new roots would have shared a group | Reading. We did not make two of them drift apart | Both versions are 2. A real root and depot now refuse folders written by a3f3637, in plain words |
| **A healthy hub was named as throttled.** Waiting depots are named to the root by a few bits each. A dead depot that shared a bit had its hub named, and the mark lasted until it reported | 37 depots and a limit of 0.6%: named in every look for 36 s, until the run ended | The mark lapses after 20 s, and there are 113 bits for 61. It can still happen, and is a known limit |

Our first plan for the dead root, resets a second apart in the midst of elections, found the leader within 9 s every
time. Drawing the number and spacing of the resets at random found the failure at once.

### Left

- **Ten handshakes in half a minute empty a hub's budget, and the refill buys one in 16 s.** 1 of the 500 plans with
  three roots, and 6 with five, broke promise 6 for that. No hub was stuck: the slowest found the leader 36.5 s after a
  majority was up.
- **In 8 more of those plans, the meter for one hub was over by up to 2.6%.** That meter charges 1,210 bytes for a
  handshake, where [990 were measured](../handshake-bytes.md) and the governor charges 1,000. Each run ended there, with
  the meter of all hubs not over.
- **Nothing converts old files.** A depot's note and a root's snapshot both changed format, so this release cannot take
  over a network from 7488646. [Operations](../../docs/operations.md#upgrade) now says so.
- **The simulation has no helper threads,** so configurations sent in several messages through them were checked only by
  reading.

### Suspected, and dismissed

| Suspicion | Why not |
|---|---|
| An aside upsets the models, or stands for much memory | It touches no model and has at most 16 bytes. Pieces count towards the limit of their frame |
| The two ends drop different configurations, or shrink their counters at different times | Each does so in the one function that both run, from fields that have already been coded |
| Guesses cut to 64 bits lose a value | Both ends cut alike, and only the miss from a guess is sent |
| A restarted hub counts a refund twice | Its first sync has the root's copy with earlier refunds taken off, and later ones follow that sync on the link |
| A follower holds probes without bound | At most 16 of 4 bytes each, against its 4,096 |
| `repr(packed)` is unsound | No `unsafe` code touches those types, and the compiler refuses references into them |
| Snapshots by replay time lose entries | They only ask openraft for the same snapshot sooner, and as much of the log is kept |

**No test got weaker.** The oracle, the meters, the plans and the excuses did not change, and cases were only added. But
the product now names a hub as `throttled` in more situations, and each of those waives promise 6: through a catch-up,
for a beat after every sync while it is throttled, and under a tight limit when it has no link and little budget.

## A fourth review: b9b0116 to 77d72e5

Another reader who wrote none of it went through every change to the product: leeway, the lobby, the more patient
`doom`, the log's index, two wire versions, rounded extremes and the linker's options.

### Found and fixed

| Finding | Shown by | Fix |
|---|---|---|
| **Readings of a new sensor could be covered and not counted.** A depot refused a layout that lacked a sensor for 30 s after learning of it. A hub that is paused for longer wakes to an old heartbeat, and takes itself to be up to date | `a_hub_that_wakes_with_a_layout_that_lacks_a_sensor_is_refused_too` | We made the 30 s count from the first such offer, which a second pause could still outlast. Since 77d72e5 there is no timer: the layout is refused unless the roots' lineage has changed |
| **A quiet sensor passed for current after 10 s.** A log clock that was ahead lost its 5% in one step at each heartbeat, 600 ms after an outage. The graded leeway had used up the slack that mostly hid this | `a_clock_that_is_being_slowed_does_not_hide_a_quiet_sensor` | It loses time evenly |
| **The build failed where the system's linker is gold.** `build.rs` looked only for a linker that was named to Cargo | That script in an empty crate, with a `cc` that adds `-fuse-ld=gold` | Each option is first tried on a small program. lld and GNU ld take both, and gold neither. mold, macOS and aarch64 were not tried |

Our first three plans for the paused hub passed, and only their traces showed that they never reached the case. In two
the hub read a depot's bytes before the root's, and so knew that it was adrift. In the third it parked its only depot on
waking. **A timer that starts at an event proves nothing about a peer that may have been paused.**

### Left

- We only read 77d72e5, and found it sound. It adds no test of a root that is restored to a fleet with fewer sensors.
- With a log clock that is ahead, a sensor's true age at `stale` can by arithmetic reach 10.04 s: 9.8 s, 158 ms of
  slowing and 80 ms by which a cursor may be rounded. Every delay on the path counts against that, and no run has shown
  it.
- Seed 4,000,892 was 1% over the limit at e0d06a0: a hub spent its budget on dials, restarted once, and greeted three
  roots. It passes at 2556761, but nothing was done about the cause.

### Suspected, and dismissed

| Suspicion | Why not |
|---|---|
| Leeway hides a sensor | It travels in the same report as the silences, and quiet time plus leeway is at most 9.8 s, by both clocks. A stream's events each carry their own `time` |
| Dating a report by its arrival makes a depot fresher | Stamp and ages rise together. An age that saturates is still 51 s |
| A lost depot is released while its cursor can move | It is doomed only in an orphan or in no cohort, and adoption clears both marks. The wait ends when its hub has been silent for 15 s, or 45 s if throttled |
| The lobby turns a living hub away for good | Only that one call. A hello that it wrongly heeds orphans a cohort, which is always safe |
| A filtered index calls a logged reading new | It is asked only about the readings that it was built for, and the writer's own is unfiltered |
| A rounded maximum loses the truth | It moves by at most five twelfths of its width, and only around an exact value |
| The two ends of the wire disagree | Every new context is made of fields already coded. Stepped names are at most 64 bytes, and the version rose both times |
| Stragglers, or a report ahead of an adoption, break the limit | Both go through the governor's queue. Chasers are only on depots' links |

### Did any test get weaker?

No. `CORES=5 crates/sim/planted/run` caught all 14 planted bugs at 96a272a, the slowest after 6,074 seeds.

| Change | Verdict |
|---|---|
| A covered report is credited only to a disk that sent it | The old rule was wrong: it held a copy that had never connected to what the lost disk had reported. The new one also refuses a cursor that no disk reported |
| A lost disk excuses a wait only if its hub was lost too | Stricter: the excused depots are a subset of the old ones |
| The simulation's followers use the product's lobby, and its snapshots `capture` | Stricter: more of the product runs |
| The checker looks for `stale` inside each silence, and at the age of coverage before each fault | Stricter, and the gate is on the same maximum |
| Scripts: `stale` at 27 s for 26, some tenths of a KB, and a woken hub that redials | They follow from leeway and the wire, and each still shows what it is about |
| The first plan for a layout that lacks a sensor gave way to a seed | Justified: its author found that it passed without the fix. The plan above does fail without its own |

## A fifth review: 31f7bd0 to 3d2ab76

A reader who wrote none of it went through reports coded against syncs, syncs and configurations sent as changes,
drafts, strain, the pool's overdue hubs, claims for lost refunds, the log's own numbering, leeway and dialling.

### Found and fixed

**A wrong sum after a restore.** A move rests on a depot telling its new hub exactly what it had told the old one. That
held under any later layout, because a sensor had no readings from before it was added. A sensor that a restored root
forgot, and that is added again, does have. Add `t4` after the backup, log 50, restore, kill the hub and a sibling
depot, add `t4` again, and let the depot move. The root took 50 from the orphan's part, which never had it: **22 where
the truth was 72**, with the sibling still away. Leaving such a sensor out of `latest` would have been one line, but
open windows have the same flaw. So the opening is now worked out without the sensors that are newer than the cursor,
which reads the log again only in this case. `cargo test -p tiertrack --test system not_subtracted` failed before and
passes now.

**A sync could panic a hub's decoder.** The wire now works out where each interval has moved to, before anything has
checked it, and a wild slope overflowed. It takes a root that lies. The tests' random syncs had only intervals that
stand still, so the coding of motion had no test but the simulation. With motion in them, three tests panicked at once.
The sum now saturates. Past its decoder, a hub still trusts its root.

### Found, and left

- **A depot that lost its disk waits for an old hub that the root hears, even if that hub cannot hear the root.** In
  seed 7,005,104 of the altered build below, such a hub got one dial through a delay of 15 s. Its probes kept it alive
  in the root's eyes, and the depot was stale after 30 s with a path. The seed passes unaltered, and none of 176
  hand-written plans met it, so we took back our fix, for which no test could fail.
- By reading only: a refund that is claimed again is metered twice, so the root's own figure for the share, and strain,
  err high after a lost link. Overdue hubs can use up the pool's reserve for moves, which then keep three fifths of its
  rate.

### Suspected, and dismissed

| Suspicion | Why not |
|---|---|
| The two ends code a report against different syncs | A term is never reused, the root notes a sync only once it can no longer be replaced, and a flag says whether one was used. With a hash of each message added to its frame, and a panic on any mismatch or refusal, `sim --first 7000000 --seeds 6000` misread nothing |
| A draft that is thrown away leaves a trace | 5,000 random interleavings of syncs, reports and drafts were read back exactly (`PROPTEST_CASES=5000 cargo test -p tiertrack-protocol --test wire interleave`). That test fails if only the mixer is put back. The fuzzer still notes no syncs |
| A held configuration differs at the two ends | Its digest covers all of it, and a reader that lacks one fails |
| A sync with no news leaves a depot fresher than it is | What is kept only spares a report, and is dropped on a new link or a void report. The root's time of confirmation moves only with a report |
| Claiming a refund again breaks the limit | A hub still sends only its own part and what the pool has paid. The pool pays twice, which is the safe side |
| Two sensors with one name share a number in the log | The catalog refuses to use a name again |
| The press's queue loses a link, or lends its encoder twice | A link is in the queue only while it has its encoder, and leaves it when it is forgotten |

The test that moved to `roots/forgotten_sensors.rs` is as strict as in 915f6f5. It has the same steps and assertions and
one more wait, and it still fails when the depot ignores the lineage.

## A sixth review: 99f086e, d94d9aa and 9f020d5

**One depot could silence the control room.** Since d94d9aa, a report with no usable age kept the earlier leader's
clock. A root that has restarted does not know that clock, and answers 503 while such a depot's coverage is recent. So a
depot with a stolen key, which kept reporting and never confirmed in, held a lone root at 503 for all 60 s of the test.
An honest depot does not do that, so no run of faults had shown it. A report that moves the cursor now always names the
present leader. `cargo test -p tiertrack --test system never_confirms` failed before and passes now.

**By reading only, and left.** Since 9f020d5, a hub with two reports outstanding calls itself slow even while older ones
are being acknowledged. A root whose commits steadily take over 2 s, with room in its queue, can therefore set depots
searching. They move only to a hub that welcomes them within 1.4 s, and rest ever longer between searches.

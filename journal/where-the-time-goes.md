# Where the time goes in the national fleet

**Edits now make nobody stale, and no root is what a recovery waits for. What is left is the second-largest hub, whenever its host takes its cores away, and a root's replay of its log.**
No answer that we checked was wrong. [The first profile](#the-first-profile), of 04790c65, follows the present table. Most of the changes since were made from it.

## The present table

**The question for many machines.** With [another allocator and cheaper edits](large-heaps.md), which targets are met? And who had turned stale in edits? Their counts were near both the stores of the largest hub (477) and those of one machine (417),
whose depots all save their new configs to one disk at once. One machine can run neither the whole fleet nor a disk for each part of it.

The build is be8ba250 with the changes of that entry. [The set-up](#the-set-up) is as before, with a vault and no archive, but on 272 cores for 25 minutes: 15 machines had 2,000 depots each, and **7 of those kept their depots' folders in memory.**
Hosts stole 12% of the hubs' machines and 15% of the depots' on average, and up to two thirds of one for minutes. Each figure is one trial.
"Before" is the same on a slightly earlier build, with 12 machines of depots and other hosts. Its records were not kept. So **a difference may be the rig's,** and only [the counts of processor time](large-heaps.md#the-allocator) are like for like.

| | Floor | Target | Before | Now | What was waited for |
|---|---|---|---|---|---|
| Founding, s | 15 | 60 | 44 | 39 | Reading the files, on one thread |
| Calm: lag, typical / slowest 1%, s | 1.2 / 2.5 | 3 for the 1% | 2.76 for the 1% | 1.69 / 2.95 | The beat. Ingress was 51 to 55 kB/s, and the leader had 1.0 cores and 3.4 GB |
| h001's main thread: cores; ms for each store's report | 0.3 ms | 0.25; 0.6 | 1.2 ms | 0.19; **0.8** | A third makes its own report, and a fifth checks signatures. Its workers take 0.64 cores more |
| The leader dies: half / last, s | 0.9 | 3 | 2.9 | 1.1 / 2.6, none stale | The two largest hubs' syncs |
| A root restarts, s | 3 | 15 | 16.2 | 11.7, and **16.6** for the last leader, after 15 s away | 9 s to open its state, and the rest to rejoin and replay |
| A query is added: answered, s | 0.3 | 1 | 1.2; 2.4 | 0.99; **1.68** | 0.57 and 0.99 s to try it, and 0.39 and 0.51 s to do the same again |
| ... depots that turn stale | | 0 | 379; 0 | 0; 0 | |
| 1,000 sensors are relabelled: answered, s | 0.3 | 2 | 3.4; 4.3 | 1.48; 1.85 | 1.3 and 1.4 s to try it, and 0.16 s to make it |
| ... depots that turn stale | | 0 | 773; 447 | 0; 0 | It was in force at half of the stores in 4.5 s, and at all in 9.3 |
| Stores that move in the 12 s after those four edits | | 0 | | **45, 137, 46 and 64** | Four in five were on the 8 machines with a shared disk |
| h001 dies: half / 90% / last, s | 0.7 | 3 for 99.9%, 6 for the last | 7.3 | 1.5 / 2.5 / **4.7,** none stale | The last 48 all went to h002, whose machine had 51% stolen. It took three adoptions |
| ... its stores are home, s | 17 | | 80 | 78 | It was given them in small rounds, probably since it had been overloaded at the start, under 5 minutes earlier |
| A third return after 2 minutes: half / 90% / last, s | 2.7 | 10 | 12.6 | 7.2 / 10.7 / **17.2** | Their own machines were full. 107 of the last 166 were h002's |
| ... others that turn stale | | 0 | 343 | **239** | 238 were h002's. Its machine had 64% stolen, and it was twice called silent |

Once, with no fault, 14 stores turned stale within 5 s. All were on one machine, which had half of its cores stolen and none idle. h001's clinics were still going home during the first restart and the first two edits.

**An unplanned fault.** A mistaken command of ours killed both followers at once, near the end. No root spoke for 22 s, every store was stale, and all but one were current about 10 s after the roots were.
But the fleet was not calm again in the two minutes that were left, and that showed a fault. A hub goes back to its own root a minute or two after it has had to leave it. The root gave any hub 1.25 s to answer the first sync on a link,
and h001 and h002 took 1.3 to 2.3 s to get and read theirs. So three times one was called silent and lost all its stores, and that again took it from its own root.
The time now [grows with the sync](../crates/protocol/src/timing.rs), by 250 ms for 300 members. A dead hub's watchers still have it probed as soon as before. **That has a test, but has not run at this size.**
Signs of life on the new link would need no estimate, but the hub does not know that the link is active until it has read the sync.

**What was checked.** Of 600 depots and 5.8 million readings: 17,934 counts, 174,436 values, 55,017 open windows and 69,590 settled ones. None was wrong, none was lost, and no coverage went back. 763 readings were not yet covered when we ended the run.
The sampled depots were all on three machines. Rows of several depots, relabelled depots, excursions and hubs' copies were not checked.

**Wrong guesses.**

- **That a snapshot at the leader made others stale in a return.** This time no root was silent for over 0.33 s, and the stale depots were one hub's.
- **That the fallback hub's delay was the protocol's.** The other seven were done in 2.5 s. But the lists do give the second-largest hub as many guests as any other.

**What is left, in order.**

1. **A large hub on a shared host.** Each report waits for all eight parts of several passes over its members, so one stolen core holds up the step. h002's workers waited for a core ten times as long as they ran.
   Of h001's workers' time, 22% goes on every member's ceilings and 15% on every store's offers, which seldom change.
2. **A root's replay.** A profile of a restart, which slowed it, had 1.8 s of decoding on one thread, 3 s of compiling on all, 2 s for groups and totals, and over 7 s of applying on one. [The catalog's part of a snapshot](large-heaps.md#what-the-profiles-showed) is what keeps them rare.
3. **A query is worked out twice,** and copies every depot's outline each time.
4. **A relabel sends each touched store its whole config,** and the store opens a new session.

The time in the roots' events was 2.7 s slow for nine minutes after the founding, as it was in an earlier run. Coverage was not.

## The first profile

**No machine is full, and next to no time goes on sending or on disks. The fleet waits for single threads, and then for the moves that their delays cause.**
A hub that misses one report loses its depots. Each move costs the root and two hubs more work, and more of the traffic limit, which delays other hubs.
So every fault took several times its limit, and after a third of the depots had been away for two minutes the fleet needed eight more, and another leader, to be nearly calm. The machines were shared, which added to all of it. No answer that we checked was wrong.
[Its bottlenecks](#the-bottlenecks-in-order) are at the end.

**The question for many machines.** With the vault in the path of every command, at the full size and at peak: how long does each phase of the main job take beside its limit,
and is that time spent computing, sending, on disk or waiting? One machine cannot say. The whole fleet is 30,103 processes, and
[32 cores were full](runs/national.md) in every recovery, so the times were the rig's.

### The set-up

Commit 04790c65, as a release build with frame pointers: 30,000 depots, 100 hubs, 7 million sensors, 1,003 queries, 50 rules, a limit of 200 kB/s, and the peak load of about 260,000 readings a second.
[The lab's commands](../docs/lab.md#a-large-fleet-on-many-machines) ran it on 252 cores of virtual AMD EPYC machines, for 31 minutes.
Machines of 8 cores held one root each, the largest hub (h001), seven other hubs each, or 2,500 depots each. One more held MinIO, which was the vault, and followed the streams. One of 4 cores held 32 stores.
Depots' links had a round trip of 135 to 165 ms and lost 1% each way. Hubs were 20 ms from the roots. Packets could be 60 kB.

- **The hosts were shared, and stole cores:** 10% of the hubs' machines and 16% of the depots' on average, and up to half of any one, the leader's included. The table has it as `stolen`. It makes every time worse than on true machines, by a factor that we cannot state.
- **There was no archive.** [The first run](#the-first-run) had one.
- **Only the phases up to the third's return began from calm,** or nearly. The column "Before" says how the others began. Each figure is one trial.

### The table

Times are seconds, and are of the 5,000 depots on the 10 s rule. One has finished when it is not stale, and is covered past the event and to within 3 s.
The split is of the machine that the phase waited for, up to the 90%, in percent of its cores: **c**omputing, in the **k**ernel, on **d**isk, **s**tolen and **i**dle. Sending is a part of the kernel's.
In profiles it was at most 5% of any thread of a root or a hub, and under 1% of a hub's main thread. The disk was at most 10% of any. One machine of depots had a stalled disk for minutes, which kept up to 250 stores stale. A thread's figure is in cores.

| Phase | Before | Half / 90% / last | Limit, and how it is counted | Split, c/k/d/s/i | What was waited for | Why the last were last |
|---|---|---|---|---|---|---|
| Founding | | 94 / 94 / 95, of 3 roots. 63 in the first run | **15:** the leader's 116 core-seconds, on 8 cores | Leader 20/7/0/15/57. Followers 6/3/0/5/87 | One thread reads and checks the fleet for 56 s (30 in the first run). Then it is compiled, sent, and compiled again | Followers can do nothing until the leader has |
| Start, from each machine's own | | 16 / 32 / 73 | **16:** a machine's depots were started over 15 s, and each needs 4 round trips and 3 commits | Leader 28/10/0/23/39. Depots 16/18/2/12/52 | The leader's `api` threads, 1.9. Events of 53 MB list sensors that have yet to read | Not traced. 8 turned stale, in 1,591 moves |
| Calm: lag, typical / slowest 1% | | **1.74 / 3.05** in the best 40 s. 1.80 / 4.8 in the first minute | **1.2 / 2.5:** half a beat, or a whole one and a lost packet, and then the links, a commit and a frame | h001 13/4/0/4/80. Leader 18/8/0/13/61 | The beat, and then the hub's slowest depot and its sums: a report arrives 0.5 s old from a small hub, and 1.0 s from the three largest | Moves, with no fault: 110 in those 40 s, and 1,476 in the first minute |
| The largest hub is killed | 284 were stale 3 s earlier | **3.0 / 7.2 / 13.8,** of 469. Clinics 20 / 32 / 32 | **0.7:** a round trip, three commits and a lost packet | Leader 28/5/0/1/66. Other hubs 12/7/1/9/72 | It was down in 0.2 s. 37 hubs then asked for adoptions, 51 times in 2 s. The leader's `consensus` 0.96, and `api` 1.2 | 41 of the last 47 went to two hubs on one machine, which had a quarter stolen. One asked three times in 7 s, while 30% busy. 69 of its depots turned stale, and 352 others |
| It returns: at home | Its death, 42 s earlier | 23 / 31 / 47. Clinics 52 / 205 / over 237 | **17:** 15 s of being well, a beat and a move | h001 10/5/0/1/85 | Those 15 s, and then the pace of calls home. Its main thread 0.36 | Single depots. **Nobody turned stale** in the first minute |
| The leader is killed | Calm | **1.7 / 2.9 / 3.3** | **0.9** of silence before an election | New leader 16/7/0/18/59 | It led after 0.75 s. Then each hub's sync and its next report | Whole hubs: 351 of the last 500 were h001's. None turned stale |
| A root restarts, until it answers | Nearly calm | **39,** and 39 again later | **11:** its 86 core-seconds, on 8 cores | 26/4/0/1/70 | 3 s to read, 8 s to compile on every core, 4 s to join, and **24 s in which one thread applies the log** | It gains on the others only threefold |
| A third return after 2 minutes | Calm | **14 / 28 / 94,** of 1,669. Clinics 5.5 / 14 / 90 | **2.7:** 0.33 MB of cursors and open values, at the 124 kB/s that are spare | Leader 24/4/0/2/70. h001 12/7/0/36/44 | Credit: 46 hubs were throttled, and ingress stayed at 125 kB/s. Even small hubs' stores took 11 s to be covered at all | 137 of the last 167 were h001's, whose main thread had 0.58 with a third stolen. **1,680 others turned stale** |
| A query is added | 15 stale, and 15 moves a second | Answered in 2.2. Covers **7.6 / 14 / 60** | **1.4:** 0.4 s at the root, a round trip, and 0.3 ms for each of h001's depots | h001 13/4/0/3/80. Leader 38/6/0/1/55 | **h001's main thread was full for 9 s,** 57% of it coding welcomes. 47 hubs were throttled | Not traced. **1,506 turned stale** in 14 s, among them 474 of h001's 477 |
| 29 stores start after a power cut, on 4 cores | Churning | 18 / 33 / 36, with 3 that had started alone | **3:** 0.3 core-seconds each, and the links | 86/10/0/2/2 | Their own cores: 157 core-seconds for 32 stores, each with 21 minutes of log | More work. Seven that we metered took 1.3 to 2.1 core-seconds, and **one took 19** |
| 1,000 sensors are relabelled | 757 stale in 30 s | Answered in **12.3.** In force **26 / 36 / over 86** | **1.4:** 3.5 ms to compile each of 1,000 stores, on 8 cores, and then as for a query | Leader 23/7/0/38/32. h001 11/4/0/3/82 | The leader compiles twice, to rehearse and to apply. **No root spoke for 4.4 s,** and five hubs were called down 15 s later. 69 were throttled | 345 of the last 500 were h002's, which was called down twice. **4,019 turned stale** |
| 200 screens and 5,000 views open in 10 s | Churning | The 200 lasted, with silences of up to 3 s. **2 of the views lasted** | No work at all is needed for a view whose depot has not changed | Roots 17/6/0/24/54 | Not traced. 3,449 views got 503, 430 got no reply, and 1,119 were ended | |
| Twice the peak | Churning | Lag 6.6 / 45. **4,627 turned stale** | Ingress would be about 120 kB/s of the 200 | Leader 16/7/0/40/37. Depots 43/22/3/11/21 | 61 hubs were throttled, at only 97 kB/s. The second load began with one late reading from every sensor | With no load at all, 47 were still stale after a minute |

The limits keep today's cost for each item where that is known, and spread it over the cores that the machine has. Those of a hub's death, an amendment and a store's restart are the floors that the design estimated. Neither kind is the least that any program could need.

| When calm | Measured |
|---|---|
| Ingress, by the root's estimate | 59 to 62 kB/s, which is 1.5% of 16 bytes for each reading. 89 kB/s with 25 moves a second, and never over 144 |
| The leader | 1.6 cores and 3.5 GB, with one stream and a look at some depots each second. `api` 0.84, `consensus` 0.61, main 0.15 |
| ... `api` | 24% codes messages to hubs, 17% of it syncs. 20% builds frames, 15% judges alarms, and 10% finds silent sensors |
| ... `consensus` | 40% applies commands, and 17% is in the allocator |
| h001 | 1.2 cores and 1.4 GB. **Main 0.36,** which is 1.5 ms for each store's report. Its workers 0.69, or 2.9 ms more |
| ... main | 46% makes its own report, with 22% in `Subtotals::totals`. 12% checks signatures |
| ... workers | `Summing::of_all` 39%, `Leaders::changes` 38%, `Allowances::offers` 21%, and decoding only 12%. These overlap |
| A hub of 2,000 depots, or of 1,600 | The same 0.4 to 0.5 of its main thread, on a machine that it shares |

**The vault costs bytes, and no pause that we could see.** It was whole throughout, from 7 s after founding.

| | Measured |
|---|---|
| A state | 34 MB at founding, 48 to 54 MB later, and 71 MB in the outage. One is written about every 70 s, and not every 120 |
| Writes | **41 to 46 a second,** where [the documents](../docs/vault.md#what-it-costs) allow for 10. That is 110 million a month |
| Bytes | 0.3 to 0.55 MB/s of log and 0.6 to 1.3 MB/s of states: 2.4 to 4.5 TB a month. That is 15 to 20 times the ingress |
| The longest wait for new coverage, in the 10 s around a state | 0.21 to 0.51 s for 16 states, against 0.20 to 0.45 s at other times. Later, while the leader's cores were stolen, both reached 1.1 s. Two more overlapped the leader's death |

### What was checked

Every batch of one depot in 50 was kept, with 918 that went unanswered in the power cut. Every 10 s a root was asked about those depots, and SQLite judged what it said at its stated coverage.

| | Depots | Readings | Counts | Values over `latest` | Open windows | Settled windows | Wrong |
|---|---|---|---|---|---|---|---|
| First run | 600 | 2.2 million | 7,193 | 69,676 | 21,385 | 27,660 | 0 |
| Second run | 600 | 8.8 million | 25,430 | 247,710 | 80,221 | 97,704 | 0 |

The judge found each of four errors that we put in a copy of the record: in a count, a mean, an open window and a settled one.
No coverage went back in any root's stream, and no sampled depot showed a loss or a reset. We ended both runs before every depot was current, so 989 and 15,883 readings were not yet covered, and promise 1 is not shown for those.
Promise 6 was not judged, but depots were stale for minutes, at times with no hub throttled. Not checked: rows of several depots, relabelled depots' values, excursions, alarms, hubs' copies and the archive.

### The first run

It had seven machines for the 99 smaller hubs, and an archive in each machine's memory. **It never became calm, and we gave it up after ten minutes.** Hosts stole up to 60% of the hubs' machines.
There were 86 moves a second with no fault, and 892 depots turned stale in 95 s. One missed report at h001 was enough for 440 of its 477 stores to leave within 12 s.

In the sixth minute the archive's first merge began. It made a folder and a file for each sensor: 620,000 at h001, in under four minutes and with up to 1.2 cores, though that archive had no disk to wait for. Moves rose to 118 a second.
Stopping the merge did not bring calm back.

### Counts on one machine

`tiertrack-lab large-hub CASE` plays a hub of 3,000 depots and eleven of 55, at peak, for 40 s of virtual time. Its ceilings are a fifth over these. Two runs of each case on a busy host gave the same moves and bytes.

| Case | Stores stale at the end | Moves | Hubs' bytes, coded or decoded | The most in one step | The root's bytes |
|---|---|---|---|---|---|
| `calm` | 0 | 0 | 12.1 MB | 28 kB | 2.1 MB |
| `query` | 1 | 0 | 18.9 MB | 434 kB | 2.9 MB |
| `kill` | 2 | 2,973 | 22.3 MB | 3.8 MB | 6.6 MB |

Work takes no time there, so nothing tips over, and these show bottlenecks 2 and 6 by their cause alone. It does not count sums or ceilings, which are bottleneck 5. We did not trace the three stale stores.

### What is still hard for an operator

`up` now says how many nodes it may still be waiting for, and a root says that it is founding the network. While it does, its 503 still says that it is reading the vault.
Healthy hubs logged the error "this hub lacks the fleet's history" 34 times. `deploy` took 68 s on a busy machine, the limit must be worked out by hand as `--tune limit=0.1786`, and the root's log does not tell a busy hub from a dead one, or say why a depot moved.
A request for the status took 78 ms, and 354 at worst. We did not try `alarms` or `fleet apply`.

### Wrong guesses

- **That the hubs' stolen cores explain the moves.** They start some. But in the second run, a hub's machine lost over 20 of its own depots in 2% of the 10 s spells with little stolen, and in only 7% of the others. With the feeders paused for 35 s, the moves went on.
  The leader's may matter more. A third of its cores were stolen during most of the churn after the outage, and that ebbed two minutes after we killed it, and a root on a quiet host led. So we cannot say how long it would last on true machines.
- **That roots write 30 MB a second.** A process's own count has all of each large page that it touches. The disk's count is 5 to 9 MB/s, in bursts of 100 to 250 MB that we take to be snapshots. The meter now reads the disk's.
- **That a store's restart is always costly.** It was 7 core-seconds on average under 0.5.0, and is 5 here, but that is a few stores' doing.

### The bottlenecks, in order

1. **Moves feed themselves.** A depot is overdue after 3.3 s, so one late report sheds a whole hub, and 15 s later it all comes home. After the outage there were 50 to 70 moves a second for six minutes, with no fault. Ingress doubled, from 60 to 127 kB/s,
   which throttled 43 hubs and so made more reports late. Every later row of the table pays for this.
2. **An edit welcomes every depot again, on its hub's one thread.** h001's was full for 9 s, with seven cores idle, and half of that was `depot_config::code`. A query made 1,506 depots stale.
3. **A change of fleet stops the root.** Compiling took the leader 7.8 core-seconds to rehearse and 4.8 more to apply, and no root spoke for 4.4 s. Fifteen seconds later, five hubs were called down as silent. 4,019 depots turned stale.
4. **History travels with the cursor.** After only two minutes away, a store of a small hub took 11 s to be covered, where a clinic took 5.5. Ingress stayed near the 65% at which work that can wait is held back, and 1,680 bystanders turned stale. A second load, which began with a late reading from each sensor, made nine stores in ten stale.
5. **A large hub's cost for each beat.** h001 spends 4.4 ms on each report, against a floor of 0.3. Most of it is sums, ceilings and allowances, which are worked out afresh at each beat. That adds 0.5 s to lag, and leaves a large hub little slack before bottleneck 1.
6. **A hub's death takes 37 hubs and over 50 adoptions.** The leader's applying thread was about 60% busy, with a third of that in `allowance::review`, and half of `api` coded configs and syncs. Half the stores needed 3.0 s, against 0.7.
7. **One thread applies the log.** It is a quarter busy when calm, and 55% in a return. So a restarted root needs 24 s to catch up, after 8 s of compiling what it had compiled before.
8. **Views of depots do not hold.** Two of 5,000 lasted 40 s. The cause is not known. Try it on one machine first.
9. **Some stores replay their log again and again as they start.** In a profile of three, 93% of the time was in `list_excursions`, nearly all of it decoding for `replay_stays`. One of them took 19 core-seconds, and was not ready for as long.
10. **Founding** reads its files on one thread for half of its time, and **the vault** takes four times the writes that it should. Neither makes a depot stale.

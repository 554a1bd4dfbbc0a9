# Two hours of unceasing faults

We ran `bench chaos --hubs 40 --seconds 7200` five times up to 523ac1b, and the first four failed. The summaries of
those four were last kept at 523ac1b, in `benchmarks/two-hours/`.

| Run | Commit, seed | Outcome |
|---|---|---|
| [First](#the-first-run) | 6c0dd9e, 701 | 9,699 violations: 9,684 of staleness, 14 failed restarts, and one depot's last readings uncovered. No value was wrong. The control room was down twice, once for 17 minutes. The traffic limit was not shown to hold. |
| [Second](#the-second-run) | a3f3637, 702027 | 3 violations of promise 6 (progress). One depot was stale for 200 s, by [a bug in how followers held greetings](../replaced/lobby.md). Lag p99 was 37 s, and a root reached 403 MB. |
| Third | b5caf67, 903511 | [3 violations](stale-seeds.md#the-three-of-the-two-hour-run) of promise 6. `throttled` waived 41%, lag p99 was 50 s, the oldest coverage was 312 s and the worst recovery 190 s. |
| Fourth | 9682abd, 417709 | 338 violations of promise 6, because [each change of queries made every depot read its open hour again](../changing-queries.md). Lag p99 was 4.7 s, the worst recovery was 37 s, and `throttled` waived 15%. |
| Fifth | 9f020d5, 417709 | No violation, and every target met. Lag p99 was 3.1 s, the worst recovery was 13 s, and `throttled` waived 1.4%. |

## The first run

It had 8 cores of a busy machine. The heap was already trimmed, but a root still held [two sets of layouts during a
query edit](../hub-and-root-memory.md). It missed the memory targets for the hub and the root, and memory did not stay
flat. Checking its record took 8 minutes on about 11 cores.

| Minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| Depot, MB: mean; peak | 14.3; 18.0 | 14.6; 18.9 | 14.8; 18.2 | 14.8; 18.0 |
| Hub, MB: mean; peak | 28; 98 | 31; 151 | 31; 151 | 32; 133 |
| Root, MB: mean; peak | 242; 456 | 278; 498 | 269; 538 | 283; 744 |

The largest hub was serving 284 depots. Some hub was throttled 98% of the time, and lag p99 was 214 s. The lab's "worst
60 s" of 4.92% spans 228 s, in which the share was 1.3%. Other stretches read as up to 3.2%, and each that we looked at
ends in a slow listing too.

**It found a fault that no shorter run had.** At 3,687 s and again at 5,075 s the schedule killed all three roots and
soon restarted them. New processes found their ports in use, and exited: the second time, all three. A killed process
closes its sockets only after its memory is freed, and on busy cores the restart came first. Our tests wait until a
killed node is gone, so they could not meet this. The lab restarts nothing that dies by itself, so the control room
stayed down until the schedule happened to restart the roots. In all, roots met it seven times, hubs six, and a depot
once, on its log's lock. Nodes now try for 5 s to take their ports, and a depot its log. That has a test, but no long
run.

**Is the growth a leak?** The numbers of queries (about 300) and rows (about 8,000) and the snapshot (3 MB) stayed
level, so we first thought so. But a root that had run for 84 s was as large as one that had run for 529. So we started
roots under `heaptrack`, from copies of the run's disks:

| Minute | 0 | 26 | 58 | 85 |
|---|---|---|---|---|
| Layouts, MB | 74 | 92 | 109 | 108 |

That is the workload: `chaos` replaces generated queries with its own, which evidently make more measures. It accounts
for 35 MB of the 80 by which the mean root grew between the first minutes and the end of the first hour, and for as much
again during each edit. We did not measure the rest. Nor did we find what took the root to 744 MB after the long outage.

**Why listing the byte counters took 169 s.** The lab then kept a counter for each pair of addresses, and moving depots
had made 42,000 of them. f220d84 counts a depot under its own address, which bounds them at about 1,750. In an idle
namespace `nft --json list set` takes 0.03 s for 1,750 and 0.9 s for 42,000. We guessed that the injector's changes made
a listing start again, but two changes a second made no difference there, so the rest of the 169 s is put down to the
overloaded cores, and is not proved. The lab now reports `sample_gap_worst_ms`, so that a gap cannot pass unseen.

## Between the two

The first 480 s of the second two-hour run (a3f3637) had mean and peak roots of 188 and 322 MB, and hubs of 28 and 76.
`chaos --hubs 40 --seconds 480 --seed 702027` at 30c52f2, which includes df86eb4, had 167 and 267, and 26 and 66. The
fleets are the same but the faults are not. **That run failed**, on a machine with other work: 87 violations of
progress, of which the one shown is 1.6 s of staleness under a hub of 92 depots that was not named as throttled, and a
coverage age of 131 s, at a depot that lost its disk and its hub and waited for that hub's other depots.

## The second run

It ran once, at a3f3637, and so without [the sharing of rules](../hub-and-root-memory.md#the-hub) in df86eb4. Hubs and
roots stayed under their memory limits, and a depot reached 20.1 MB. The lab had 3.3 GB at the end, and took about 10
minutes on 10 cores to check its record.

**Leak or workload?** Every five minutes we fetched the queries and compiled them against the fleet. Every 20 s we read
each hub's `/metrics`.

| Minutes | 0–10 | 10–20 | 40–50 | 60–70 | 70–80 | 90–100 | 110–120 |
|---|---|---|---|---|---|---|---|
| Measures in the mean layout, half way through | 303 | 311 | 361 | 311 | 349 | 376 | 385 |
| Mean root, MB | 191 | 206 | 234 | 213 | 214 | 224 | 244 |
| Mean hub, MB | 27.8 | 28.7 | 29.3 | 29.0 | 29.3 | 29.6 | 30.2 |

When the layouts fell back to 311 measures, the root fell back to within 7 MB of what it had been 50 minutes earlier,
and the hub to within 0.3. So most of the growth follows the queries. But `chaos` restarts roots and hubs too often to
show a slow leak, and a root also keeps more settled windows as time passes. Depots crept up by 0.4 MB, and one passed
20.

**The depot that waited.** d0860 came back from an old copy at 1,859 s, and was reset only at 2,045 s. That was within a
second of the return of d0864, a depot of the same hub that had been offline since 1,842 s. The hub had no fault in
those minutes, though a root was killed at 1,846 s and all three at 1,889 s. We guessed from the times alone that it had
taken the wait that is allowed after a hub's loss. [The cause](../replaced/lobby.md) was found later.

## An hour of hub losses, with fixed queries

`benchmarks/soak BIN OUT reparent --hubs 4 --roots 3 --seconds 4200 --seed 702` at d8a723c killed a hub every 50 s for
70 minutes, with no violation. From the second ten minutes to the last, the mean depot went from 17.6 to 17.7 MB, the
mean hub from 29.5 to 29.6, and the mean root, which keeps the settled windows, from 47 to 51. That build had 16 codegen
units.

An earlier run agrees. `bench reparent --hubs 4 --seed 21 --seconds 3900` was, at 902550e, before the smaller heap for
the root: a hub killed every 50 s for 65 minutes, on a busy machine. It had no violation, and the worst recovery was
0.79 s. From the second tenth of the run to the last, the largest depot went from 17.8 to 18.0 MB, a hub from 41.3 to
42.1, and the root, which keeps the settled windows, from 67.1 to 72.7. One depot peaked at 22.3 MB.

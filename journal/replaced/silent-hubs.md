# Depots that detect a silent or slow hub by themselves

> **Replaced.** Last present at 523ac1b. The root now decides moves, from the age of each depot's coverage, over an idle
> link that the depot keeps to its next hub. That is close to an option that this entry rejected.

**Problem.** Leaving a hub that was paused, or behind a proxy that swallows bytes, took up to 5 s. The hub sent a
heartbeat every second beat, and it could be 1.2 s late. In 100,000 seeds, the simulation had to excuse 671 in which a
depot went stale as it moved, and 188 in which it stayed at a slow hub.

**Choice.** A hub answered every report, and the depot learned a deadline for that answer as TCP does. A depot kept the
doubtful link while it tried others, so a false alarm cost only a handshake.

**What decided it.** Doubt began 0.45 s after the first unanswered report, instead of up to 5.2 s after the fault. The
worst recovery from a paused hub fell from 4.9 s to 2.6 s. The price was 19 bytes/s on every uplink.

## Noticing silence

| Option | Cost on the uplink | Verdict |
|---|---|---|
| A heartbeat every second beat | 104 bytes/s | The old default. Doubt begins up to 5.2 s after the fault. |
| An idle link to the first fallback, over which the root calls a silent hub's depots | One more handshake, and twice the links at every hub | Not built. The root too learns only from a missing report, and must first wait out the hub's gathering. It must also tell silence from throttling, and from its own overload. |
| **A heartbeat in answer to every report, with a deadline learned as TCP learns it** | 19 bytes/s more | Chosen. Doubt begins 0.45 s after the first report that goes unanswered. |

By arithmetic, that took the uplink to 123 bytes/s, against a target of 120. We found the difference in a surprising
place. The one depot in a hundred that is *offline* sent about ten SYN packets a second, since the kernel repeats each
dial four times. Most of its dials were cut to one.

| `bench calm --hubs 5 --seed 302` | Uplink, bytes/s | After the first minute |
|---|---|---|
| A heartbeat every beat, and brief dials to fallbacks | 120.4 | 109.6 |
| Briefer dials to home, and a leaner handshake (two runs) | 119.7, 120.1 | 109.2, 109.2 |
| A rounded clock in each heartbeat, and a slower search after one round | 119.2 | 108.5 |

Each kind of failure had its own sign:

| Failure | Noticed by | After |
|---|---|---|
| Killed | The reset | At once |
| Packets dropped | The kernel still holds the last report, unacknowledged | The next beat, and 0.5 s more than a handshake took |
| Paused, or behind a proxy that swallows bytes | An unanswered report | The next beat, and 0.45 s more than an answer usually takes |
| Cut off from the root | The hub says so | The same signs on its own link, and 0.75 s |

Dropped packets were first noticed by the connection's own 2.5 s timeout. Asking the kernel whether the report has been
acknowledged costs no packet and closes nothing, so it could be done much sooner. With the hub doing the same on its own
link, recovery from a hub that was cut off from the roots fell from 7.2 s to 1.8 s
(`bench blackhole --variant from-roots --hubs 3`, one run each).

The root's heartbeat to a hub came every 4 s at any phase, so a hub could be cut off with coverage that was already 2 s
old. We made the heartbeat answer a report, which cost nothing and left depots those 2 s in which to move. A heartbeat
that left a report unanswered showed that only the way up was lost, which used to take 9.5 s to notice.

## Recovery

These are real processes on loopback, on a busy machine, with `--hubs 4`. Each run has five faults, and times are in
seconds.

| `bench` | Before (d849e5c) | After (b6fc0b4, or near it) |
|---|---|---|
| `blackhole --variant paused --seed 301` | 4.9, 2.1, 2.8, 3.0, 3.6 | 1.0, 2.6, 2.5, 2.3, 1.9 |
| `failover --variant paused --seed 303` | 1.7, 1.9, 1.7, 2.1, 2.0 | 1.0, 1.0, 1.0, 1.0, 0.9 |
| `blackhole --seed 307` | not run | 1.3, 2.7, 1.8, 2.3, 1.5 |
| `blackhole --variant from-roots --seed 306` | not run | 3.6, 2.5, 2.5, 3.0, 3.3 |
| `reparent --seed 305` | not run | 0.4, 0.5, 0.4, 0.3, 0.4 |

After a change of leader, most of the time had been the wait for the next beat, so a hub came to ask its depots to
report at once.

Cellular links were only simulated, with 38 depots, a round trip of 150 ms on *every* link, 1% loss, and 40 phases of
the beat. Each cell is the median and the worst. The simulated handshake is one round trip and not two, and elections
take 0.3 to 2.5 s. `pulse` is the number of beats between heartbeats. The paused leader that took 12.4 s [on 50
machines](../runs/many-machines.md) was not yet run there again.

    cargo test --release -p tiertrack-lab --lib cellular -- --ignored --nocapture

| Fault | `pulse=2` | `pulse=1` | And the changes below |
|---|---|---|---|
| Hub paused | 5.4, 8.2 | 4.0, 5.5 | 3.3, 4.8 |
| Hub cut off | 3.6, 5.1 | 3.5, 5.3 | 2.9, 3.9 |
| Hub cut from the roots | 3.5, 4.9 | 3.3, 4.9 | 3.1, 4.7 |
| Hub killed | 2.2, 3.1 | 2.0, 2.9 | 1.9, 2.6 |
| Leader paused | 2.1, 3.8 | 2.1, 4.1 | 1.8, 4.1 |

A region has recovered only when its last depot has. Among 38 depots, one often loses a SYN, which the kernel repeats
only after a second. So an overdue dial to the first fallback was made twice, and the home hub was waited for only
briefly.

**False alarms seldom became moves,** because the home hub needs no lookup and so won the race. With 1% of depots'
packets dropped each way and no delay, `bench calm --hubs 4 --seed 304` had no depot away from home in any of 166 looks.
Its uplink was 122.6 bytes/s.

**One option lost.** With lookups 50 ms apart at first instead of 200, `reparent` took 0.37, 0.33, 0.45, 0.32 and
0.39 s, against 0.37, 0.53, 0.45, 0.31 and 0.39. That is better in one fault of five, for more packets to the root.

## Slow hubs, and going home

Only a parent can see that reports are late, since they carry its own clock. So the root told the hub, and the hub told
its depots, after two late reports in a row. One was not enough, because a parent that was paused reads a whole queue of
late ones.

Leaving was the easy half. Depots then went *home* to the slow hub, and one whose own link was slow would have wandered
for ever. So a working link was given up only for a hub that answered promptly, and each attempt was followed by a
longer rest. Our first version also remembered slowness for good, so a hub that had lost all its depots never got them
back.

After an ordinary cellular drop, a depot should return home, so a fallback was asked only after home had had one fresh
try. We first skipped that try if home had *refused* a dial, taking that to mean a dead hub. But a router or a proxy on
a cut link can refuse too, and a region then came back scattered over its fallbacks. After that, a refusal counted only
if it came after the fallback was dialled.

A search among more than ten hubs used to slow down without limit, to spare the link while the control room was down.
But any hub may be the first to find a root again, so forty came to be asked in every 24 s. By arithmetic that is 3 KB/s
for as long as no hub has a root. Refusing guests before the handshake would have cut that to a quarter, and was not
built.

## What was left

A second fault in the middle of a move could still make a depot stale. Each dead hub takes time to notice, and a quiet
sensor leaves only 7 s. The simulation excused a move if another fault or change came from 8 s before it to 15 s after,
or if `beat` or `pulse` was raised. At b6fc0b4, `sim --seeds 40000` excused 111 seeds for a double fault and 22 for
those settings. Three failed with [a stale depot that had a path](stale-with-a-path.md): 10950 and 27268 on links that
were slow by seconds, which passed after unrelated changes, and 22053 after several elections in a row.

# Silent hubs and slow ones

**Problem.** A hub that is paused, or behind a proxy that swallows bytes, took up to 5 s to leave: it pulsed every second
beat, and a pulse could be 1.2 s late. In 100,000 seeds the simulation had to excuse 671 in which a depot went stale as it
moved, and 188 in which it stayed at a slow hub. `sim --forbid GAP --shrink` was added to find out why.

## Noticing silence

| Option | Cost on the uplink | Verdict |
|---|---|---|
| A pulse every second beat | 104 bytes/s | The old default. Doubt begins up to 5.2 s after the fault. |
| An idle link to the first fallback, over which the root calls a silent hub's depots | One more handshake, and twice the links at every hub | Not built. The root too learns only from a missing report, and must first wait out the hub's gathering. It must also tell silence from throttling, and from its own overload. |
| **A pulse in answer to every report, with a deadline learned as TCP learns it** | 19 bytes/s more | Chosen. Doubt begins 0.45 s after the first report that goes unanswered. |

By arithmetic that took the uplink to 123 bytes/s, against a target of 120. The surprise was where to find the difference:
the one depot in a hundred that is *offline* sent about ten first packets a second, since the kernel repeats each dial four
times. Most of its dials now get one. A handshake's acknowledgements ride on its next flight, too.

| `bench calm --hubs 5 --seed 302` | Uplink, bytes/s | After the first minute |
|---|---|---|
| A pulse every beat, and brief dials to fallbacks | 120.4 | 109.6 |
| Briefer dials to home, and a leaner handshake (two runs) | 119.7, 120.1 | 109.2, 109.2 |
| A rounded clock in each pulse, and a slower search after one round | 119.2 | 108.5 |

**The margin is thin.** Where cellular bytes are dear, `--tune pulse=2` saves 19 bytes/s.

## Recovery

Real processes on loopback, on a busy machine, with `--hubs 4`. Each run has five faults; times are in seconds.

| `bench` | Before (d849e5c) | After (b6fc0b4, or near it) |
|---|---|---|
| `blackhole --variant paused --seed 301` | 4.9, 2.1, 2.8, 3.0, 3.6 | 1.0, 2.6, 2.5, 2.3, 1.9 |
| `failover --variant paused --seed 303` | 1.7, 1.9, 1.7, 2.1, 2.0 | 1.0, 1.0, 1.0, 1.0, 0.9 |
| `blackhole --seed 307` | not run | 1.3, 2.7, 1.8, 2.3, 1.5 |
| `blackhole --variant from-roots --seed 306` | not run | 3.6, 2.5, 2.5, 3.0, 3.3 |
| `reparent --seed 305` | not run | 0.4, 0.5, 0.4, 0.3, 0.4 |

After a change of leader, most of the time was the wait for the next beat, so a hub now asks its depots to report at once.

This machine's kernel cannot delay packets, so cellular links were only simulated: 38 depots, a round trip of 150 ms on
*every* link, 1% loss, and 40 phases of the beat. Each cell is the median and the worst. The simulation's handshake is one round
trip, not two, and its elections take 0.3 to 2.5 s. The paused leader that took 12.4 s [on 50 machines](../runs/many-machines.md) was
not run there again.

    cargo test --release -p tiertrack-lab --lib cellular -- --ignored --nocapture

| Fault | `pulse=2` | `pulse=1` | And the changes below |
|---|---|---|---|
| Hub paused | 5.4, 8.2 | 4.0, 5.5 | 3.3, 4.8 |
| Hub cut off | 3.6, 5.1 | 3.5, 5.3 | 2.9, 3.9 |
| Hub cut from the roots | 3.5, 4.9 | 3.3, 4.9 | 3.1, 4.7 |
| Hub killed | 2.2, 3.1 | 2.0, 2.9 | 1.9, 2.6 |
| Leader paused | 2.1, 3.8 | 2.1, 4.1 | 1.8, 4.1 |

A crowd has recovered only when its last depot has, and among 38 one often loses a first packet, which the kernel repeats
after a second. So an overdue dial to the first fallback is made twice. And home, which is dialled together with it, is
waited for only briefly.

**False moves.** With 1% of depots' packets dropped each way by nftables, and no delay, `bench calm --hubs 4 --seed 304` had no
depot away from home in any of 166 looks. Its uplink was 122.6 bytes/s. A false alarm seldom becomes a move, since home
needs no lookup and so wins the race.

**Not kept.** Lookups 50 ms apart at first, instead of 200. `reparent` then took 0.37, 0.33, 0.45, 0.32 and 0.39 s, against
0.37, 0.53, 0.45, 0.31 and 0.39: better in one fault of five, for more packets to the root.

## A hub that cannot be heard

The root pulsed every 4 s at any phase, so a hub could be cut off with coverage that was already 2 s old. Now the pulse
answers a report, which costs nothing and leaves depots those 2 s in which to move. A pulse that leaves a report unanswered
shows that only the way up is lost; that used to take 9.5 s to notice.

## Slow hubs

Only the parent can see that reports are late, since they carry its own clock. So the root tells the hub, and the hub its
depots, after two late reports in a row. One would not do: a parent that was paused reads a whole queue of late ones.

Leaving was the easy half. Depots then went *home* to the slow hub, and one whose own link is slow would have wandered for
ever. So a link that works is given up only for a hub that welcomes promptly, and each attempt is followed by a longer rest.
My first version also remembered slowness for good, and a hub that had lost all its depots never got them back.

## Searching among many

A search used to slow down without limit above ten hubs, to spare the link while the control room is down. But any hub may be
the first to find a root again, so promise 6 leaves no choice: forty are now asked in every 24 s. By arithmetic that is 3 KB/s
for as long as no hub has a root. A hub that refused guests before the handshake would cut that to a quarter; it is not built.

## What is left

A second fault in the middle of a move can still make a depot stale. That cannot be ruled out while a depot reports through one hub
at a time: each dead hub takes time to notice, and a quiet sensor leaves only 7 s. The simulation now excuses a move only if
another fault or change came from 8 s before it to 15 s after, or if `beat` or `pulse` is raised. A slow hub excuses nothing.

At b6fc0b4, `sim --seeds 40000` excused 111 seeds for a double fault and 22 for those settings. Three failed with a stale depot
that had a path. In 10950 and 27268 links are slow by seconds and other faults follow. Those two pass after later changes
that were not aimed at them. In 22053 the only hub does not reach a new leader in time, after several elections in a row.

# Dividing allowances

**Status.** It stands. [Bugs since](bugs/by-decision.md#dividing-allowances).

**Problem.** A query's bound is an allowance of error. It can be spent at depots or at hubs, and evenly or where the
data moves. The choice decides the traffic, and a careless rebalancer can cause more traffic than it saves.

**Choice.** Hubs keep most of the allowance. Parents move allowance between their children only when they expect that to
pay, and windowed counts are predicted. The beat is 2 s.

**What decided it.** Filtering at the hubs takes a calm network from 0.803% of raw volume to 0.320%, and filtering only
at the depots to 0.384%. Adaptive rebalancing gains nothing at the root (0.320% against 0.319% for an even split), and
was kept narrowly, for a small saving on cellular links.

[Ceilings](ceilings.md) have since given the adaptive split a gain, and [the figures are now lower](fewer-bytes.md).

## Method

`tiertrack-lab traffic` runs the real state machines and the real encoding in virtual time, with cellular links dropping
in the background. We chose constants on seed 1. The tables are from seeds 101 to 108, with one run for each cell. They
have 8 hubs, to save time, and the one pair of runs at 40 is below. Real networks agree: `bench calm --hubs 3` gave a
steady 0.329% and 93 bytes/s, where the tool gives 0.320% and 87. The tool leaves out the SYN packets of offline depots.

## The comparison

Each cell is the steady share, and a depot's uplink in bytes/s. No run held a row.

    tiertrack-lab traffic --hubs 8 --warm-up 240 --seconds 240 --tune limit=100,OPTIONS \
        --seed 101  |  --seed 102 --profile thrash  |  --seed 103 --profile thrash --skew 1

| Design | Options | Calm | Thrash | Thrash, uneven hubs |
|---|---|---|---|---|
| Every value, every beat | `split=everything,predict=false` | 0.803% / 91.2 | 0.885% / 91.9 | 0.908% / 92.0 |
| Exact changes only | `split=exact,predict=false` | 0.842% / 89.4 | 0.912% / 90.2 | 0.947% / 90.1 |
| … with prediction | `split=exact` | 0.842% / 89.4 | 0.912% / 90.1 | 0.947% / 90.1 |
| All allowance at the depots | `split=even,lend=100,predict=false` | 0.401% / 85.1 | 0.486% / 86.2 | 0.501% / 86.3 |
| … with prediction | `split=even,lend=100` | 0.384% / 85.0 | 0.467% / 86.1 | 0.478% / 86.0 |
| Even split, hubs lend 25%, with prediction | `split=even,lend=25` | 0.322% / 86.8 | 0.379% / 87.9 | 0.391% / 87.6 |
| Even split, hubs lend nothing | `split=even,predict=false` | 0.325% / 87.5 | 0.380% / 88.6 | 0.394% / 88.4 |
| … with prediction | `split=even` | 0.319% / 87.5 | 0.372% / 88.5 | 0.384% / 88.3 |
| Adaptive split | `split=adaptive,predict=false` | 0.326% / 87.4 | 0.382% / 88.4 | 0.396% / 88.1 |
| **… with prediction (the default)** | `split=adaptive` | 0.320% / 87.4 | 0.373% / 88.3 | 0.385% / 88.0 |
| The default at a 1 s beat | `beat=1000` | 0.493% / 172.6 | 0.585% / 174.3 | 0.610% / 174.0 |
| The default at a 4 s beat | `beat=4000` | 0.227% / 44.3 | 0.258% / 45.0 | 0.267% / 44.9 |
| The default with merged extremes | `extremes=merged` | 0.257% / 89.6 | 0.294% / 90.4 | 0.291% / 90.4 |

- **Filtering matters, and where it is done matters a little.** It cuts the share by 60%. Doing it all at the depots
  costs a fifth more than at the hubs, because their changes no longer cancel at the hub.
- **Nothing but the beat matters to a depot.** Sending every value at every beat costs it only 4 bytes/s more than the
  default, since the rest is headers. We had planned for hubs to lend a quarter of every grant to their depots, but that
  saves under 1 byte/s.
- **A 4 s beat** is cheapest, but coverage is then up to 4.7 s old, and the target for lag is 3 s. **A 1 s beat** misses
  the target for the uplink. **Merged extremes** save a fifth, but [a maximum can then wait for one absent
  depot](extremes.md).
- "Every value" is cheaper at the root than "exact changes". The values are the same, and the encoding makes an
  unchanged one nearly free. Our guess is that it codes a zero step better than a flag and then a step.

![Share against bound](traffic-against-bound.svg)

| Bounds (`--bounds`, seed 108, 150 s after 90) | exact | ×0.25 | ×0.5 | ×1 | ×2 | ×4 |
|---|---|---|---|---|---|---|
| calm | 0.783% | 0.670% | 0.408% | 0.306% | 0.264% | 0.233% |
| thrash | 0.874% | 0.756% | 0.474% | 0.355% | 0.301% | 0.258% |

Headers and acknowledgements alone are 0.21% (100 bytes a hub and beat), so looser bounds have little left to save.

## Rebalancing works, is safe, and gains almost nothing here

Children never ask for allowance, and send no statistics. A parent sees how far each value jumps, and infers how often
it would change at any other width. A transfer must be expected to repay its messages four times over, and is paid for
from a credit of 2% of report bytes. A hub lends absolute amounts and keeps the remainder, so a transfer at one level
does not disturb the other.

The next table has volatility that hops between depots, or flips between halves of the fleet at the rebalancer's own
period (seed 106, 480 s after a warm-up of 240). "Rebalancing" is the bytes of grants and loans as a part of report
bytes, including the first grants.

| Profile | Even | worst 60 s | rebalancing | Adaptive | worst 60 s | rebalancing |
|---|---|---|---|---|---|---|
| `hop:30` | 0.375% / 88.1 | 0.765% | 0.2% | 0.378% / 87.7 | 0.765% | 0.9% |
| `hop:300` | 0.362% / 88.0 | 0.755% | 0.2% | 0.364% / 87.6 | 0.755% | 0.8% |
| `flip:30` | 0.383% / 88.4 | 0.795% | 0.2% | 0.385% / 88.0 | 0.795% | 0.8% |

**It does not thrash, and it does not win on share.** We expected a gain on uneven hubs. With
`--hubs 40 --skew 1 --profile thrash` (seed 1) it gave 0.387% and 87.7 bytes/s, against 0.386% and 88.3 for the even
split. The even split is already by number of depots. A hub's merged cells are only about 25 bytes of the 175 that it
sends in a beat, and fewer still are shared between hubs. So the root finds almost no transfer worth making; the moves
are at the hubs, which lend to depots with noisy means.

We tried making it bolder: a transfer had to repay its cost 3 times, a grant was priced at 1.5 changes instead of 4, and
a hub's change at 120 of a depot's instead of 40. The root then did move allowance, 21 times in three minutes with all
volatility in a few depots. But the share was 0.351% against 0.350%, and the saving on the uplink vanished, so we went
back.

**Adaptive is the default, narrowly.** At Coldway's size it costs the root 10 to 30 bytes/s, and saves the cellular
links 150 to 900. It also covers fleets unlike ours, with wide absolute bounds on sums, where the unit tests show it
halving the changes sent. The credit limits what it can lose. `--tune split=even` is a fair choice too.

## Prediction

Extrapolating windowed counts saves 2 to 3%. The first model of traffic said 29%, but it priced every change alike. Here
all windowed changes together are 5 bytes a report (`--parts`), so we did not refine it.

Since temperatures ramp, we tried shifting an interval ahead of a value that had moved the same way twice. On seed 1, a
hub's report was 57.0 bytes without that, 57.0 with a shift of a fifth of the width, and 59.1 with a third. It also
biases the value shown, so we removed it.

## Overload

With `--profile flood --exact`, 8 hubs and the real limit, the [first governor](replaced/governor.md) gave these
figures:

| Fleet | Mean | Worst 60 s | Oldest coverage |
|---|---|---|---|
| Even (seed 104) | 1.677% | 1.725% | 14.9 s |
| `--skew 1.5` (seed 105) | 1.673% | 1.746% | 16.6 s |

## A target that this missed

Under `thrash` the worst minute should be at most 0.8%, and `bench thrash --hubs 3 --seed 2` gave **0.834%**. That is
the minute in which the network starts, and the worst later minute was 0.396%. Starting costs a hub about 6 KB. About
2 KB is the first value of some 2,700 per-depot maxima and minima, 1.2 KB is its other cells, 0.9 KB is the handshake,
and the rest is cursors and acknowledgements of depots' configurations. With `extremes=merged` the tool puts that minute
at 0.61% against 0.78%, but we preferred missing this target to holding rows.

Sending a new hub its first grants at once, rather than with the next heartbeat, was tried too, in case its first beats
went up exactly. It gave 0.832% on the same seed, and is not kept. [Rounding first values](first-minute.md) later met
the target.

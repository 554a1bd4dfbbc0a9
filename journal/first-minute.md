# What a start costs

**Status.** It stands.

**Problem.** Starting the network made two figures miss or nearly miss their targets. The worst minute of `thrash` was
0.81 to 0.84% of raw volume, against a target of 0.8%. A calm depot's uplink was 119.2 to 119.8 B/s, against 120.

**Choice.** The middle of a maximum's interval is rounded to a coarse step, which its bound allows. A few better
predictions in the encoding were kept too.

**What decided it.** On three seeds, the worst minute fell from 0.842, 0.812 and 0.806% to 0.766, 0.751 and 0.739%. We
found no way to give the uplink more room.

## A first round, on the encoding alone

We recorded every message of a start, and encoded them again with each line of the codec charged for its bits.

| Tried | Bytes | Kept |
|---|---|---|
| Numbered sensors' names counted on, and sets of sensors guessed from the last query that grouped alike | A welcome 1,082 to 947; a hub's configurations a fifth less | Yes |
| The likelier bit at the low end of the range, and a flag for a confirmation that has not moved | A heartbeat 2.5 to 1.9, and 1 once it is learned | Yes |
| Silent sensors in an opening coded as in a report | 75 to 54 | Yes |
| Delayed acknowledgements set on the listener | One packet less in each handshake | Yes |
| New depots looked up every 600 ms | 131 lookups to 94 | Yes |
| A first value coded as a repeat of an earlier one | 2,856 to 2,860. The mixer had learned that by itself | No |
| Eleven other settings of the mixer | About 1% at best. A table four times the size saves 4% of a configuration | No |
| A claim that waits to share a packet | It cost more: the kernel then acknowledged every segment of the configurations | No |
| `lend=50` | 1 byte/s off the uplink in `traffic`, for three times the rebalancing | No |

| `--hubs 40` | Before | After |
|---|---|---|
| `calm`, uplink in bytes/s | 120.2 | 119.3 (seed 1, before the flag), 119.3 (`--seed 77`) |
| `thrash --seconds 45` or `60`, worst minute | 0.794%, 0.814% | 0.769%, 0.776% |

**The uplink's margin was still under 1%.** Of the 119, headers were 100: a report, a heartbeat and an acknowledgement
in every beat. Bytes count from launch and seconds from the load, so a machine that starts the fleet slowly can still
miss.

Two runs under the target did not show that it was met: [three new seeds missed it again](runs/baseline.md).

## Where the first minute's bytes go

A throwaway patch wrote down every message of `bench thrash --hubs 40 --seconds 45 --seed 1101`, whose worst minute was
0.835% and began at launch. We then encoded the messages again, adding up each field's bits. A hub sent 12,000 bytes in
that minute, of which 7,400 were payload:

| Bytes | What |
|---|---|
| 2,320 | The first value of each depot's maxima and minima: 1,790 for the values, the rest for keys and widths |
| 980 | Their later changes |
| 2,820 | Cells: first values, their widths once grants arrive, and changes |
| 770 | Cursors, of which 300 are depots' random marks |
| 180 | Sensors that had not read yet, and then had |
| 125 | Names of depots to look up |

## What we tried

| Change | A hub's first minute | Kept |
|---|---|---|
| Search nine constants of the mixer, with a learning rate that starts high | 82 bytes less | no: 1% |
| Five more contexts for widths and first values | no less, and more for depots | no |
| A context for values that were equal before | about 55 less | yes |
| Guess that a depot's first reading is fresh, and not from 1970; tell a list's first sensor from the rest | about 170 less | yes |
| A name as a step from the last | not measured alone | yes |
| **Round the middle of a maximum**, to a step of at most half its width | about 300 less | no |
| **The same, at most five sixths** | about 110 less again | yes |

We expected better modelling to be enough. But a first value cost 5.3 bits, which by a rough count is all the
information that it holds. The only way to send less was to say less. The bound allows that, because an interval has to
contain the truth but need not be centred on it. A maximum of 8.3 within 0.5 is now shown as 8.5, from 8.0 to 9.0. Steps
are 1, 2 or 5 times a power of ten, so a whole number stays exact while its bound is at most 1. The price is that
`value` starts further from the truth, though never beyond its bound.

We feared that a value would leave such an interval sooner, and cost more in the end. It does leave sooner, but each
change is cheaper. These figures are from `tiertrack-lab traffic --hubs 10 --seconds 300`:

| Share: steady; worst minute | `calm` | `thrash` |
|---|---|---|
| Before (627bc98) | 0.324; 0.707% | 0.375; 0.769% |
| Steps of half the width | 0.325; 0.674% | 0.367; 0.727% |
| **Five sixths** | 0.319; 0.666% | 0.356; 0.714% |

## Result

We ran `bench thrash --hubs 40 --seconds 45` with the change that became 84298f5, on a busy machine:

| Seed | 1101 | 1111 | 1121 |
|---|---|---|---|
| Worst minute, before (a3ee375) | 0.842% | 0.812% | 0.806% |
| After | 0.766% | 0.751% | 0.739% |
| Lag p99 | 2.16 s | 2.17 s | 2.17 s |

None had a violation or a held row. **Seed 1121 ran twice.** Its first run met an 800-hub test that had priority on the
same cores (load average 291), and failed, with 3,442 violations and a lag p99 of 20 s. We did not keep their kinds. On
cellular links this minute had been 0.91%, and we did not run that again: the same saving would still leave it over.

## The uplink has no slack, and we found none

`bench calm --hubs 40 --seed 1101` then gave 119.1 B/s, against 119.4 before. Once started it is 108.4, and 101 of that
is not payload. Each 2 s beat was three packets: the report (74 bytes of IP, TCP and TLS), the hub's answer (74), and
the acknowledgement of that answer (52). Starting adds 3.5 KB: 1.75 for the handshake, 1.0 for the depot's
configuration, and the rest for first values and the beats before the load begins.

- No ordering of the three packets saves one. Linux holds an acknowledgement for 200 ms at most, and the next packet is
  2 s away.
- Answering only every second beat would save 19 B/s, but a paused hub would then be [found 2 s
  later](replaced/silent-hubs.md).
- TCP's timestamps are 12 bytes a packet, so 18 B/s by arithmetic. We know no way for an unprivileged process to decline
  them. `net.ipv4.tcp_timestamps=0` on hubs' machines would; we did not measure it, and the lab does not set it.
- A perfect guess of a tenth of the configuration would save 0.3 B/s.

So the target was met by under 1% on one machine, and missed on cellular links (123 B/s when last run).

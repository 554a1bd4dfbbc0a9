# Cellular links on one machine

**Status.** It stands.

**Problem.** Loopback delays and loses nothing, so it hides what cellular links do. A hub's crash took 0.55 s to recover
from on loopback, and 2.4 s [on 50 machines](runs/many-machines.md). But fifty machines are too expensive for everyday
work.

**Choice.** `bench --cellular` routes packets through a TUN device, which delays and drops them. The option that lost
was a proxy that delays bytes, because that hides loss from TCP.

**What decided it.** It agrees well with the real thing. These figures are for `chaos --hubs 40 --seed 8 --seconds 300`:

| | Share: mean, worst | Lag p50, p99 | Worst recovery | Uplink | Promise 6 broken |
|---|---|---|---|---|---|
| 50 machines (7d67317) | 1.11%, 1.32% | 1.8, 11.7 s | 34 s | 242 B/s | 38 |
| `--cellular --skew 0` (0254288) | 1.11%, 1.30% | 1.7, 9.8 s | 36 s | 239 B/s | 0 |

It did not reproduce the violations, but a log of every message showed [what had nearly caused
some](replaced/recovery.md).

**Its weakness** is that one thread delays all the packets. On a crowded machine it fell seconds behind, and [five runs
failed for that reason](replaced/margin-of-a-move.md#runs-that-failed). It now says when it is late.

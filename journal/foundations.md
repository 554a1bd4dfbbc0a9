# Foundations

**Status.** It stands.

**Problem.** Several choices had to be made before there was anything to measure, and everything else rests on them.

**Choice.** Hubs keep nothing on disk. A row whose bound cannot be proved keeps its last value. Nodes report every 2 s
over TCP with mutual TLS, the roots agree through Raft, and the protocol is a set of pure state machines.

**What decided it.** These were decided by argument. Only the 2 s beat was [measured later](dividing-allowances.md): a
beat of 1 s misses the target for a depot's uplink, and one of 4 s misses the target for lag.

| Choice | Instead of | Why |
|---|---|---|
| **Hubs keep nothing on disk** | A durable hub that acknowledges depots itself | A dead hub's disk is out of reach just when it is needed, so recovery must work without it, and then it serves no purpose. The price is that a depot may trim its log only when the root says so. |
| **A row that cannot be proved is held** at its last value and coverage | Showing it with a wider bound, or leaving it out | The bound is the promise, and a missing row reads as "nothing there". A held row is still true for the coverage that it states. Holds are replicated, because two roots could otherwise state different coverage. |
| **Sensors get no part of the error allowance** | Filtering from the sensor up | Every reading is logged anyway. A volatile sensor therefore has nothing to run out of, and cannot start a rebalancing. |
| **A 2 s beat, with the hub's just after its depots'** | Sending whenever a value drifts | With 300 queries something has always drifted, and a packet's headers cost more than its contents. Aligning the beats keeps the two waits from adding up. |
| **Integers in thousandths, summed in 128 bits** | Floats | Subtraction must undo addition exactly, and settled windows must not depend on the order of arrival. |
| **TCP with mutual TLS** | QUIC, or datagrams of our own | An ordered stream lets each end compress against all that it has carried. The kernel's acknowledgements reveal silent loss for free, and any proxy or firewall passes TCP. Headers are now most of the bytes, so this is the choice to revisit if traffic must fall further. |
| **Raft for the root, from a library** | Hubs sending to every root | That would triple ingress. Also, coverage must not move back when a client changes root, which needs agreement on order. |
| **The protocol as pure state machines** | Async code with a simulated runtime | The simulator drives the same code without patched dependencies. Writes are synchronous calls on a `Log` trait rather than messages, which made the depot much shorter; the simulator crashes it inside them instead. |
| **Rust** | | A depot is a small box, and one test machine must hold 1,541 processes. |

## What the first draft got wrong

We first tried the protocol as a small executable model, with three hubs and five depots under random faults. Its first
draft had ten flaws. These are the rules that came from them and shaped the code:

- When the root fences off a hub's old reports, it must use a term that has never been seen before. Merely adding one
  lets a report that is already on its way match.
- A hub must stop listening to a depot's older link.
- The allowance reserved for a child falls only when the child confirms the smaller grant, and a hub confirms only what
  its depots have confirmed.
- A depot's slice of the allowance ends with its connection, and none is lent before the root has acknowledged the
  adoption.
- A dead hub's cohort must lose the cells of windows that none of its members has open, or those windows never settle.
- A row that could never be proved must still be listed, with its earlier, empty coverage.

# Making the protocol readable

**Status.** It stands.

**Problem.** A reviewer who was new to the code could not place a timeout or say who owned a field. The root was 24 files in
one folder, which wrote each other's fields. Every kind of time was an `i64`, three different constants were called
`PATIENCE`, five structs were called `Link`, and many names were private metaphors.

**Choice.** We changed names, folders, types and privacy, and no behaviour. The proof is that the simulator is deterministic:
its output over 2,000 seeds, which counts every command, reading and checked row, was identical before and after.

## Time

[`time.rs`](../crates/protocol/src/time.rs) has types for monotonic time, wall time, durations and the offset between two
clocks, and [`timing.rs`](../crates/protocol/src/timing.rs) has the timeouts.

| Option | Why not, or why |
|---|---|
| `std::time::Instant` and `Duration` | An `Instant` cannot be simulated or sent to a peer, and the protocol needs negative durations. |
| One monotonic type for each node's clock | Few lines handle two nodes' clocks, and those go through `PeerClock` or `LeaderClock`. |
| A type for log time too | Log times, readings' times and window starts are compared by design, so they would be one type. That type would run through about 550 lines in five crates. It is not done: `Time` and a window's `Millis` are still `i64`. |
| **Types for the clocks only** | Chosen. A clock can no longer be compared with another kind of clock, or with a time in the data. |

The conversion found no line that had mixed two clocks by mistake.

## Invariants

A panic while applying a command stops every root. So the state asserts only what no peer can falsify and what costs nothing,
such as that a report counts once and that coverage is never taken back. The checks that need a pass over the fleet are in
[`invariants.rs`](../crates/root/src/state/invariants.rs), and only the simulator runs them.

## Scripts

The first three scripts print the second at which each thing happens, so every change of timing rewrites them. The newer
ones wait, and then show only what must be true by then. Their values are left to the simulator's checker.

## The lab keeps three drivers

We meant to fold `traffic` and `scale` into `sim`, and did not. Each does something that the others cannot.

| Driver | Time | What it needs that the others lack |
|---|---|---|
| `sim` | Virtual | It keeps every reading and checks every row after every command, one event at a time. That suits a few depots. |
| `traffic` | Virtual | It counts bytes for 1,500 depots. Its links have one fixed delay, so that nodes can run side by side on all cores. |
| `scale` | Real | It drives real root processes over TLS, to measure their processor time and memory. |

## A trial by an outsider

A reader who had never seen the project was given only the repository and three questions. They opened the README, ARCHITECTURE.md and the
glossary, followed the links from there, and then checked their answers against the code.

| Question | Outcome | What misled them, and the fix |
|---|---|---|
| Why can a dead hub's last report not count twice? | Right, from ARCHITECTURE.md alone. They missed the check of sequence numbers. | It said that the new hub starts after a report that was applied before the adoption, which is true only of the next try. It now gives all three cases, and that check. |
| Which timeouts govern a move? | Partly right. They missed four in later sections of `timing.rs`, and those of elections and forwarding. They listed `LONG_BACKLOG`, which times no move. | The file's opening read as a complete list, and `LONG_BACKLOG` headed the wrong section. Both are corrected. |
| Which files change for a new aggregate? | Right for the product. They missed the checkers' files that judge rows, and the test of refusals. | The steps named one file for each checker. They now name these too. |

Nobody else has tried the corrected text.

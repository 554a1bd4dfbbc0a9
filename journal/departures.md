# Taking one depot's values out of a sum

**Status.** It stands. [Bugs since](bugs/by-decision.md#departures).

**Problem.** The root has only the sum over a hub's depots. One that is retired, or must [break](holes.md), has to leave that sum. If its hub has failed and a neighbour is away, nobody knew its part.
So a retirement [waited](replaced/retirement-waits-for-absent-depots.md), its last window [never settled](replaced/retired-depots-last-window.md), and a reset left a
[remnant](replaced/reset-waits-for-absent-depots.md) that hubs and the root had to work around.

**Choice** ([`departures.rs`](../crates/root/src/state/departures.rs)). Hubs now have copies of logs, so any hub can work out a depot's exact values at its cursor. The root asks for a retired depot's own. A depot that breaks has
no log, so it asks for those of each absent neighbour, and what remains is the breaker's. Remnants are gone. If no hub has those logs either, it waits, and says for whom. That takes four lost machines,
which did not seem worth a mechanism.

- A break drops the values and moves the cursor in one command. Otherwise an image that had the log could subtract them again.
- A retired depot's values are kept, and put back if it returns, so its runs go on. Returning it by a break was simpler, but cut its excursions.

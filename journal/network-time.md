# Only the roots' clocks decide the time

**Status.** It stands. [Bugs since](bugs/by-decision.md#network-time).

**Problem.** Every depot's log follows the network's time and can never go back. Up to 0.3.0 the leader chose that time by [polls, votes and tie-breaks](replaced/votes-on-the-time.md)
among roots, hubs and depots' logs, and each fix of that added a guess. The last one let a wrong date stand for good. We drove the old clock alone for six simulated hours, before and after that fix:

| Case | Before the fix | After it | Now |
|---|---|---|---|
| The group is a year out. A true root leads, and one hub is true | Right in 2 s | Right in 602 s | `clock` names the true machines, and `clock accept` puts it right |
| The same, and some machine still has the wrong time | 2 s | **Never** | The same |
| The group is a year out. The leader and one more root are true, and no hub is up | 10 s | **Never** | The same |
| The group is true. The leader and the only hub are three years slow | **Wrong in 2 s** | **Wrong in 602 s** | It stays true, and `clock` names both |
| The same with a true root, if the last leader was polling | **Wrong in 2 s** | **Wrong in 2 s** | The same |

The first and the fourth look alike from inside: a leader and a hub against the time in use. No vote can get both right. No alarm was about clocks either.

**Choice.** Keep two facts, and guess nothing: what the time was a moment ago, and what most roots' clocks say. A step that those make is followed if it is of a size that happens
in ordinary life. Any other is for a person. [The guide](../docs/operations.md#clocks) has the rules, and [`clock.rs`](../crates/root/src/clock.rs) the code.

The options below were weighed by reasoning. Only the chosen ones were built.

## Who has a say

| Option | Why not, or why |
|---|---|
| Roots, hubs and logs, as before | See above. One stolen hub could also move the time by days. |
| Roots alone | A network that was off for a week would need an operator, and so would `up` on a laptop after a weekend. |
| **Roots propose, and most of the fleet's hubs may second a step forward of under 90 days** | Chosen. It counts the fleet's hubs and not those that have answered, or the first to link would be "most". |
| Trust a clock that the kernel calls synchronised | A time server that is wrong synchronises too, and containers do not show the flag. The units wait for `time-sync.target` instead. |

It costs something. A lone root that reboots an hour wrong is believed, where two hubs once overruled it. One that reboots years out answers 503 until a person acts.

## Keeping the time across restarts

A root saves the offset from its monotonic clock with the kernel's boot id. The trap is a root that was down while the others stepped. If they then reboot, it alone has kept a time, and that is the old one.

| Option | Why not, or why |
|---|---|
| Take a kept time unless it is before the recorded one | A guess. It misses every step back, and a step forward once the roots have been off for as long. |
| Keep the sum of all steps in the state, and only the unstepped clock on disk | Neat, but a restore takes the sum back. |
| **Each step is a command, and names an *era*. A kept time is good only in its era** | Chosen. The era is the time that was set, so it differs between networks and restores with no more said. |

The wait for a step to last goes with the kept time, to followers and to disk. Otherwise an election every few minutes would put it off for ever, which is how the old vote failed.
It is nine minutes, so that with the depots' 30 s of notice the step shows within the promised ten.

## Details that mattered

- **A late heartbeat looks like a step back.** If the leader stalls for a second, both followers' clocks seem a second slow, and a step of under 2 s is followed at once. So heartbeats carry the monotonic clock as well, and
  the leader relates that to its own by the quickest of them.
- **The median of two.** With one root of three down, the later clock, the earlier and their mean all move the time when that root goes or comes. It is left alone while it lies between the middle two.
- **The root that is given a backup leads alone** until others join. On new machines it would have had no majority of clocks. It takes its own after 3 s.
- **`up` deletes the kept times.** A laptop's virtual machine can sleep with its monotonic clock stopped and its boot id unchanged. `up` would then have shown last week for nine minutes.
- **Hubs' clocks are not replicated.** A hub speaks of its clock only while that is wrong or the roots have no time, every 10 to 21 s, and the leader remembers it for 42 s. True clocks cost no bytes, and a new leader needs no handover.
  The price is that the alarm for a hub that was restarted with its clock right takes up to 42 s to clear.
- **A depot's clock goes in its cursor,** in whole seconds and as 0 while it is within 5 s. The alarm is about the system clock and not about log time. A log that is ahead comes back by itself, and there is nothing to correct.
- **`clock accept` does not outvote the other roots for good.** If most of them keep an allowed step away, the time returns to them. To mark their clocks as overruled would be one more state to get wrong.

## How it is checked

[The simulator](../crates/sim/src/timekeeping.rs) compares the time with the machines' real clocks after every command, and tells a root's restart from its reboot. One test runs each of 12 seeds twice, with and without
every hub's and depot's clock scrambled, and finds the same time to 50 ms. The lab's checker used to excuse a wrong `time` whenever any root's clock was wrong. It now does so only while most were.

At first the simulator drew a random delay for the command that sets the time. That drew every seed anew, and 23 cases failed that have nothing to do with clocks. They rest on their seeds more than they should.

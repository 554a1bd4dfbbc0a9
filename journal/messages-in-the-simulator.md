# Messages in the simulator

**Status.** It stands.

**Problem.** The simulator gave depots readings, so it never saw a message sent twice, kept or read by another mapping. Those bugs were found only on real processes, one at a time.

**Decision.** [A scene](../crates/sim/src/cases/messages/mod.rs) wraps the simulated network, and adds devices, gateways, a model broker and each depot's real `Intake` on files in memory.
Its oracle knows each message, and demands that it counts once, at the right depot and under the right labels. The runs that no node can tell are its `Excuse`s, each of which is given only to the messages that it touched.

It has seeds of its own, so that the main plans and their kept seeds are drawn as before. The price is that messages meet only the faults that a scene draws.

```sh
MESSAGE_SEEDS=0..1000 cargo test -p tiertrack-sim --lib messages::
```

The daemon's sockets and subscriptions are not in it. Tests with Mosquitto cover those.

## What it found

| In | Bug | Outcome |
|---|---|---|
| The 243 histories of four changes | A cut-off depot remembered the times that it had given to a retired sensor's rejected readings, and dated its kept ones after those | Fixed |
| The first 100 seeds | A frame counted twice if its mapping changed between its hearings, or if the first had been pending | Fixed |
| The same | A kept repeat is not checked if its sensor has moved on | Open then, and [fixed since](bugs/messages-through-two-moves-or-two-disks.md), and excused in seeds |
| The next 600 | A reading from after its sensor's retirement was checked at the old depot for ever, and not listed as waiting for an operator | Fixed |
| The same | A clone and its depot give one millisecond to two messages, or read one frame by two mappings | Open then, and [fixed since](bugs/messages-through-two-moves-or-two-disks.md). An offered reading with a key would have to be dated anew at a conflict |

Of the first 700 seeds, three fail: those two, and 284. In that, a cut-off depot is displaced by a clone after a sensor's retirement, and readings from before the retirement do not count.
The depot ends with 59 pending, so they probably wait as `retired`. That has not been traced.

# Messages through moves and crashes, with a real Mosquitto

A model that had not written [stamps](../stamps-in-the-log.md) or the inbox tried to break them.

**Method.** One root, one hub and three depots as processes, with Mosquitto 2.0 either shared or one for each depot. Six devices send about nine messages a second between them, for 100 to 120 s:
with times, with changed values under one time, without times, a door's equal values without times, requests under keys, and LoRaWAN frames. Half of the requests and frames are sent again within 20 s.
Every 2 s or so, something is drawn: a move of several devices, a change of mapping, `kill -9`, a pause, a cut uplink, a cut link to the broker, or a repair.
At rest, each value must count as often as it was sent, unless its sender was refused. Twins are discarded if the broker is shared, and otherwise accepted.

| Build | Broker | Sent | Too many | Too few | Twins |
|---|---|---|---|---|---|
| Before | Shared | 1,148 | 120 | 0 | |
| Before | Shared | 1,168 | 151 | 10 | |
| Before | Its own | 1,151 | 0 | 2 | |
| Before | Its own | 1,170 | 0 | 0 | |
| Twins between two depots | Shared | 1,149 | 67 | 0 | 76 |
| The same | Shared | 1,173 | 52 | 0 | 57 |
| The same | Its own | 1,153 | 0 | 2 | 23 |
| And through a third, by hash | Shared, three runs | 2,906 | 3 | 0 | 316 |
| The same | Its own | 1,156 | 0 | 0 | 26 |

**What it found.**

- Ten of the 151 had times of their own. Two more runs of that seed did not show it, and [its cause](../bugs/messages-through-two-moves-or-two-disks.md) was found by reading.
- The rest led to [twins](../twins.md), and to the wrong guesses there. The last three were equal values: a queued one had been paired with a fresh one's twin.
- The ten that were too few had waited at the broker for a depot that was killed, and had no times. That was not traced, and no later run lost one.
- No keyed request and no frame was lost or doubled in any run.

**Seen, and left.** A repeat that is read by a newer mapping is rejected as a conflict, and raises `rejecting`, though it has counted once.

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
| And with a fresh one's twin left to it | Shared, four runs | 4,343 | 0 | 6 | 668 |
| The same | Its own, two runs | 2,150 | 0 | 16 | 30 |
| The last | Shared | 965 | 0 | 0 | 136 |
| The same | Its own | 1,046 | 0 | 6 | 29 |
| With [ages by pings](../twins.md#a-ping-is-the-marker) | Shared, five runs | 5,161 | 2 | 0 | 694 |
| The same | Its own | 935 | 0 | 1 | 24 |

**What it found.**

- Ten of the 151 had times of their own. Two more runs of that seed did not show it, and [its cause](../bugs/messages-through-two-moves-or-two-disks.md) was found by reading.
- The rest led to [twins](../twins.md), and to the wrong guesses there. The last three were equal values: a queued one had been paired with a fresh one's twin.
- No keyed request and no frame was lost or doubled in any run.

| Too few | Why |
|---|---|
| 10 | They had no times, and waited for a depot that was killed. That run has 12 unusable messages, "this sensor has moved to depot d2", which is what a depot says of a queue that it gets after its release. They were not matched one by one |
| 2, twice | Two depots that came back together dated equal values within half a second. That seed lost none once only fresh messages were taken for one |
| 6 | The script [discarded twins that were new](../twins.md#what-is-left) |
| 13 of the 16 | They stayed pending. A twin from before its sensor's last move is asked about again once it is accepted, and the other depot remembered its first answer. Fixed |
| The other 3, the 6 and the last 1 | The script went on publishing at the old depot's own broker for half a second past `moved_at`. A mapping of `*` passes over a sensor that has left |

**It can be slow.** After eleven moves in 100 s, the last shared run took 290 s to settle, and a first try of it was given up after 240 s. One depot's readings waited for another's checks, as [its release does](../bugs/messages-through-two-moves-or-two-disks.md),
and so small a fleet has little budget for parcels. `pending list` often got no answer meanwhile.

That seed was run again with each parcel traced, and without asking for the list. It was as slow, so the asking is not the cause.

| Cause | Measured |
|---|---|
| There is little to spare | Calm reports take about 52% of this fleet's 480 bytes a second, and spare ends at 65%. That leaves about 60, and the trickle is another 60 |
| There is much to ask | About 900 readings were pending. One with a key or a frame takes about 25 bytes, at each of two depots |
| A depot asks before a release, and the root refuses | 76 of 121 checks in the first 170 s, each of which had been paid for. This is what a release that waits adds |
| A large parcel spends the spare at its first stop, waits 8 s for its second, and is sent back. The first answer is then thrown away | The hub sent back 81 parcels in that time, of both sizes |

Asking with one reading after a refusal cut the checks' bytes in that time from 32 to 19 kB. In six simulated runs it settled no sooner (65 s against 61 s), so it was not kept.
What is left to try is to keep a first stop's answers, and to have the root say which releases it has.

**Seen, and left.** A repeat that is read by a newer mapping is rejected as a conflict, and raises `rejecting`, though it has counted once.

## A second round

A model that had not written twins ran the same kind of test, with imports and lost disks too. Five devices sent for 80 s: a door, pulses, timed messages, and requests with and without keys.
A disk was lost only once a hub had its log. Imports were of the last minute, to the depot that had the sensor, and were made again after moves.

| Broker | Runs | Sent | Twins | Too many | Too few |
|---|---|---|---|---|---|
| Shared | 5 | 1,232 | 345 | 0 | 8, since [a second move had no wait](../bugs/a-second-move-had-no-wait-for-the-broker.md) |
| Its own | 4 | 1,008 | 24 | 0 | 0 |
| Shared, after the fixes | 2 | 425 | 74 | 0 | 0 |
| Its own, after the fixes | 2 | 580 | 10 | 0 | 0 |

In three of the first nine, the script's imports went to the wrong address, and were refused.

`the_old_depot_takes_its_queue…` had failed once under load. It gave 12 s for a pending reading to count, to show that the old depot had not waited out its broker. In 34 runs the release was logged within a second of that clock's start, or before it.
But the reading took 3 to 11.8 s, in steps: the new depot's checks are refused until the release, and it doubles its rest after each. So the test timed the wrong thing, and now reads the release from the log. The failure itself did not come again in 110 runs.

## The simulator's messages

A third of its seeds now share a broker for messages without times too. Of the first 700, four then failed.

| Seed | Cause |
|---|---|
| 502 | A reading that was passed on had the same millisecond as one of the depot's own, which was then taken for spent. Fixed |
| 523 | The inbox was read again after a crash, and a later reading made an earlier one seem not to have waited. Fixed |
| 250, 559 | A message that was sent while its sensor was retired counts, once. In one it came to a second depot as the sensor was put there. In the other it was passed on to a depot that had yet to hear of the retirement. The promises allow both, and the oracle did not |

**The oracle was wrong in both.** A kept message goes by what was in force when it arrived, and the oracle knew only its first arrival at any depot. It now allows one that came to a depot within the seconds before its sensor was put at that very depot, where a repeat used to be excused by any change.
A retirement takes effect at a depot when that hears of it, so what is passed to it from before then counts too. Seed 559 no longer draws that story, so `a_message_that_is_passed_on_counts_if_…` tells it.

## What a plain reading costs

A depot's processor time, in seconds of user and system time, for JSON readings with their own times. Both are test builds, run side by side three times on a busy machine.

| Batches | 0.5.0 | Now |
|---|---|---|
| 250 of 4,000 | 4.19, 3.83, 3.80 | 3.74, 3.51, 3.88 |
| 2,500 of 40 | 1.86, 2.10, 2.02 | 1.90, 2.01, 1.94 |

[Stamps in the log](../stamps-in-the-log.md#what-it-costs) has what a stamp costs. A broker's message at QoS 0 with no time now has a delivery's stamp, where it had the smallest kind.

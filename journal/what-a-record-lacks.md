# What a record lacks

**Status.** It stands.

Outside tests showed seven ways in which a record, a report or an answer passed for whole without readings that had counted. None needed more than an upload, a move or a store that took no writes.

They had one cause. The archive knows how far it has a log, and not which times the rest has. So the commands guessed where an upload would belong: a record's three longest gaps, or a scan's sixteen.
They asked the sensor's present depot about those, by a route that was made for charts, and each command drew its own conclusion from a failure.

The fact that they needed is which readings lie in a log between what they have read and `covered_to`. A hub's copy has that, and its index knows each block's range of reading times.

## The options

Only the last was built. [The reader's entry](reader.md#late-readings) has three that were rejected earlier.

| Option | Why not |
|---|---|
| Ask first, from the root's `archived_to`, and then list the archive | It was the plan. But the sensors of a question are known only inside its scan, which would need a hook. `archived_to` trails the store by a beat, so readings that were read would be named as lacking. And it is silent about a copy of the archive that is behind, which an existing test uses |
| Ask afterwards, from the root's `archived_to` | Whatever is archived during the scan is then in neither |
| **Ask afterwards, from how far the read itself went** | Chosen. There is no race, since both ends are facts about logs |

A read of last month opens no new object, so it knows each log only up to the last merge, an hour or more ago. The hub's answer would still be right, but any gap in that hour of its copy would be a false lack.
So the commands first read the index of each hub's newest object.

The first version sent only log times. Two existing tests, which kill the hubs of an idle depot, then got a false lack: its last seconds were covered and not archived, and had no record.
The index has the log's last mark too. If that is the cursor's, nobody is asked.

| Question | Answer |
|---|---|
| Which sensors? | The root picks from its own catalog every number of the names that were read, which the token may see. For a choice by labels it adds every number that is newer than the archive's fleet |
| A depot that the read never met? | From its `archived_to`, or from the furthest time that the read saw anywhere, if that is earlier |
| How large is an answer? | 500 samples, shared among the depots, and at least one for each that has readings. Past its share, a depot's sensors are not told apart |
| What does it cost a hub? | One read of its store for each depot, four at a time, since reports wait behind them. The root asks about no depot whose newest reading is before the period |

**Cost.** One question for each command, in place of up to eight for each sensor, and none over a depot's link. One more listing, and an index for each hub. It was not timed.
A hub whose disk has failed makes its working depots' records 409 until it is mended, where the depot itself used to be asked.

**Left open.** Restored roots go by their cursors, so until a depot has caught up they do not ask about what it logged after the backup. A pending reading is named only once its note is archived.

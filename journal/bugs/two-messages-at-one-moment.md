# Two messages at one moment were taken for one

**Found by** a run with a real Mosquitto at each depot, and by reading what it led to.

**How it showed.** A [twin](../twins.md) that an operator had accepted did not count. And if both depots of a move gave two messages one millisecond, as they do when they take their queues together, one was rejected.

**Cause.** A reading lost the fact that its time was only a depot's choice.

| Where | What followed |
|---|---|
| A twin was kept with no stamp, so as not to be paired again | It looked like a request with no id, which is one with any equal reading within half a second. It also had no claim to its millisecond |
| A request with neither a time nor a key was passed on with no stamp | It looked like a reading with a time of its own, so a clash was a conflict |
| A check looked up the time, once it had found no twin | Another message there was a conflict, or a duplicate if its value was equal |

**Fix.** The fact is kept.

- A twin has an id of its own, which travels as a key does. No depot gives its millisecond to another message.
- Such a request is passed on as a broker's message is. A passed reading's id has the time that it came with, so it is known again after it has been given another.
- A check answers `Conflict` for another message too. The depot that asked then [gives its reading a later time](../../crates/depot/src/stamps/clashes.rs), and asks again. Those that it would overtake move with it, or a door would end up open.

**The new tours then counted four twice,** in 1 seed of 16. A pass's reply was lost, the door moved, and the pass was made again to another depot. That took the first one's copies for twins, and the operator accepted them.
A passed reading and its twin now have one id at every depot, and a check looks for that before it pairs anything.

| Option | Why not |
|---|---|
| Let both count, under one millisecond at two depots | It is a third of the code. But a sensor and a time are the key of every export |
| Have the new depot date nothing before `moved_at` | Its messages would seem to have waited, and need an operator at every move. Passed readings would still clash at a third depot |
| Give a twin a key, or a broker's id with a hash of its own | A key is sought for ten minutes after a move or a hole. A broker's id is made a twin again by each depot that has a gap, so it could never be accepted |

**Cost.** A round trip for each millisecond that a lone reading has to move through another depot's burst. Two bytes in a parcel for a request with no key.

**Also.** `pending accept` said that it had settled none, if the twins' sensor had left and they had yet to be passed on.

**Tests.** Those of [`one_moment.rs`](../../crates/sim/src/cases/messages/one_moment.rs). The simulator's depots can now come to their brokers in one tick, and its operator accepts twins between moves.

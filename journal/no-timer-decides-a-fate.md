# No timer decides a message's fate

**Status.** It stands.

**Problem.** An outside test of brokers lost acknowledged messages in five ways. In each, something guessed from the time whether a message could still matter: the parser after a minute, the judge after ten, and a retired depot at once.
The simulator had missed them all. Its oracle owed nothing across a move, and its door was a copy of the daemon's loop that lacked the minute.

**Decision.** Each value of a sensor that the depot has or had goes to the judge, which knows the message's age from answered pings. It is then logged, pending, a proved repeat, or rejected.
The decisions of a connection are all [the listener's](../crates/intake/src/broker/course.rs), which the daemon and the simulator both call.

**The oracle** now owes a message that any depot which has had its sensor acknowledges without rejecting it, and one that its own depot acknowledges at all.
With the daemon's minute put into the door, and stalls drawn, 9 of the 107 seeds failed on 0.6.0. A second sweep draws stalls, kills, outages of up to eleven minutes and retirements of depots.

| Option | Outcome |
|---|---|
| Give the parser each message's age | It mends the stall and the long queue, but not a message that is sent just after a move. And two places would still decide |
| Have the parser take former sensors for present ones | A retired field that is no number, or is buried in another event, would raise an alarm for good. So only what would be a reading is handed on |
| An alarm for every message from after a move | It never clears at a shared broker. So only each sensor's first since a start raises one, and only those that are proved later are spared |
| Pass every later message on | A shared broker's whole stream would cross the uplink for good |
| A retired depot stays at its broker | It would acknowledge what it rejects, with no report to say so. It leaves once it has caught up past the time at which it heard |
| Reject a retired sensor's queued messages without times | That was the old way. They may be true readings, and a depot can close with thousands, so they are pending. One that is only `Unsure` is still rejected: a far broker makes 15 s of those at every retirement |

**A wrong guess.** We expected to store when a retired depot heard. A restart only makes that later, which is safe, so the file says just that it has left.

**Left.** The roots do not know whether a retired depot has left its broker, so the guide says to read its log before switching it off.
At a shared broker the oracle lets a moved sensor's message wait as a twin, which is [a known issue](../docs/known-issues/stuck-or-late/new-messages-can-wait-as-twins-after-a-long-queue.md).

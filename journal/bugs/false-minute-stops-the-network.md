# One message from a hub could make every depot stale, however long after a restore

**How it showed.** Found by reading, and then in the simulator. A hub with a stolen key said that the whole traffic limit had been spent a moment ago, under roots that were there before these.
The roots then slowed every hub for a minute, and other hubs' depots went stale. That worked once after each restore or founding, even months later, and cost the thief a few bytes.

**Cause.** Restored roots [take a hub's word](restores-over-the-limit.md) for the minute before them. They never asked whether they had been there for all of that minute themselves.

**Fix.** They take that word only until their leader has heard hubs for a minute. By then, whatever was sent to earlier roots has left the minute. The time starts again with each leader,
since roots can go back without a restore, but not without an election.

**Test.** `one_message_cannot_use_up_the_traffic_limit_once_the_roots_have_served_for_a_minute`.

**Cost.** One more time in the roots' state. If the old roots go on serving some hubs for over a minute after the restored ones have begun to serve others, the restored ones do not count what those hubs
sent to the old.

**What is left.** The same lie works in a leader's first minute, and [a flood works at any time](what-a-thief-can-still-do.md).

# Take a snapshot by replay time, not by number of entries

**Status.** It stands.

**Problem.** When all three roots were killed, a leader took 5.2 s to appear after their restart. One second of that is
the election. The rest was spent replaying up to 4,000 log entries, which cover two or three minutes.

**Choice.** A member times what it applies. It takes a snapshot when that comes to 0.4 s, or to five times what the last
snapshot took. A snapshot at Coldway's size is 3 MB.

**What decided it.** The leader was back in 1.3 s instead of 5.2 s. The option that lost was counting entries, which is
the wrong measure because a change of query costs a thousand times what a tick of the clock does.

## The surprise

With the leader back sooner, the whole network's recovery got *worse*: 66 s at worst, against 36 s, in one run each and
with a new pool in the second. The causes were in how hubs dialled the roots and gathered their reports, and are in
[where a recovery's time went](replaced/recovery.md#restarting-the-control-room).

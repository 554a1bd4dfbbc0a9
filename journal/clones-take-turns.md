# Clones take turns

**Status.** It stands. [Bugs since](bugs/by-decision.md#clones-take-turns).

**Problem.** Two processes can run with one depot's key. The root [used to guess which was the original](replaced/copied-depots.md), and refused the other, because a change
of hands was a reset that lost readings. Every guess had cases that it got wrong, and the refused process's readings never counted.

**Choice** ([`ownership.rs`](../crates/root/src/state/ownership.rs)). A process that takes over now rebases, which loses nothing. So the root does not guess. Both take readings, and one that has some
waiting gets the place when the holder has had its turn.

| Option | Why not |
|---|---|
| The first keeps the place | The other's readings wait for as long as nobody answers the alarm |
| The latest to ask gets it | They displace each other before either has finished its rebase |
| Turns of a fixed length | A slow link's rebase may outlast any length |
| Both report at once | One cursor needs one log |

A turn begins when the holder is current and its log is on a hub's disk, since the next must fetch that. It lasts a minute, or ends after 10 s with no reading.

**Mistakes, which seeds found.** A turn was given on a request that was made before the process's readings had been covered. And one was given at a hub whose copy of the log lagged the
holder's own hub's by seconds, so the depot went stale. A rival now waits a minute before it is given a turn anywhere else.

**Left.** A copy that is sent nothing has one needless turn, since it cannot know that its last readings have counted. While no hub can keep a copy, no turn ends.

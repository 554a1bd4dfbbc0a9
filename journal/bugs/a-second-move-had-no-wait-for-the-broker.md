# A second move had no wait of its own for the broker

**Found by** [runs with a real Mosquitto](../runs/messages-through-moves-and-crashes.md#a-second-round).

**How it showed.** Eight messages without times were rejected 9 s after their sensor's move, and counted nowhere. They had been queued for the old depot from before it, which gives its broker 20 s.

**Cause.** The depot kept one deadline. Another sensor had left 14 s earlier, and the end of that wait released both.

**Fix.** Each version of the fleet has its own deadline, and a release goes only as far as those that have passed. To start the one deadline again would never release anything while moves kept coming.

The same loss followed any queue that came after the release, and a test asserted it. But a stamp says since when its message may have waited, so one that may be from before the move is now passed on.

**Left.** That holds for ten minutes. A later pass is `suspect` at the new depot, which hides that it is a twin, so an operator who accepted a shared broker's queue would count it twice. To call it a twin instead would let a thief choose that word.
A reason that says both would settle it.

**Tests.** `a_queue_is_waited_for_afresh_at_each_move` and `a_queue_without_times_is_passed_on_though_it_comes_after_the_release`.

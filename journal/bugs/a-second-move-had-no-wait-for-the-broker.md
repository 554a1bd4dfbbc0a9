# A second move had no wait of its own for the broker

**Found by** [runs with a real Mosquitto](../runs/messages-through-moves-and-crashes.md#a-second-round).

**How it showed.** Eight messages without times were rejected 9 s after their sensor's move, and counted nowhere. They had been queued for the old depot from before it, which gives its broker 20 s.

**Cause.** The depot kept one deadline. Another sensor had left 14 s earlier, and the end of that wait released both.

**Fix.** Each version of the fleet has its own deadline, and a release goes only as far as those that have passed. To start the one deadline again would never release anything while moves kept coming.

**Test.** `a_queue_is_waited_for_afresh_at_each_move`.

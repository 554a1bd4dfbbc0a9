# A drill-down took over its 7 s

**How it showed.** A tester paused a hub, and paused two of three roots for 1.2 s while asking the third for a history. The answer was right, and took 8.2 s. With no pause of the roots it took 7.05 s.

**Cause.** The root waited for hubs for the whole 7 s, from when it had checked the token. That check needs a read barrier, which can take 1.5 s.

**Fix.** The time runs from when the request came, and a quarter of a second of it is kept for the reply.

**Test.** `a_pause_of_the_roots_does_not_add_to_a_drill_downs_time`.

**Cost.** A hub's answer that would have come in the time that is taken off is not waited for, and its depots are named as `unreachable`.

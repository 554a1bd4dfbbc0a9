# A replay of release 0.6.0 went on by today's rules once the roots took an earlier founding

**Found by** reading the code, while tracing who sets `ended_to`.

**How it showed.** It was not seen on real processes. It needs a log of 0.6.0 in which roots that were founded anew take the hubs' history in place of their own.
The commands after that would be replayed by the rules of 0.7.0, and could give another state than the one that hubs had been told of.

**Cause.** `found_again` makes a new state and lists what it keeps. The list had the marks of 0.4.0 and 0.5.0, and not the new one.

**Fix.** It keeps that too.

**Cost.** None.

**Tests.** `a_replay_of_release_0_6_stays_one_when_the_roots_take_an_earlier_founding`.

# A lone hub that had nothing left to dial with was not named as throttled

**How it showed.** The simulator, in seed 88219563, under a limit of 0.6%. The hub restarted twice, and its handshakes took the whole minute. It spent its next on a root that was cut off, and saved up for 21 s more.
Its depots were stale, and `throttled` was empty.

**Cause.** The wait is right, since the limit was spent. But the root named a hub that is saving up only if it had not closed its links, and only for depots that were still in its cohort.

**Fix.** While no other hub has a link, one that was refused credit stays named for as long as two handshakes take to save up for.

**Test.** `a_lone_throttled_hub_is_named_while_it_saves_up_after_a_restart`.

**Cost.** The root cannot tell such a hub from a dead one. So the last hub to die stays in `throttled` for up to 52 s, if it was throttled just before.

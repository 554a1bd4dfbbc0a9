# An empty disk takes no readings while any hub is awaited

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up, stop h1 and restore. Start d2 on an empty disk. Its own hub runs, but it gives readings 503 for all of 45 s. 0.4.0 takes them. The contract says that such depots "log on".

**Cause.** It needs a place before it logs, and `place` gives none.

**Fix to try.** Give it its sensors and tokens, and keep its readings as pending.

**Still open.** A fix was designed, and not built. The root would answer a depot that has no config with a welcome that opens no session, and the depot would log as an old image does.
That alone trades a 503 for wrong answers. It would reject the readings of a sensor that only the awaited hub knows of, and count again a request whose `Idempotency-Key` it has yet to fetch.
So the depot must also remember that its config is provisional, and give those two a 503.

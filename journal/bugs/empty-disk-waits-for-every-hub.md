# An empty disk takes no readings while any hub is awaited

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up, stop h1 and restore. Start d2 on an empty disk. Its own hub runs, but it gives readings 503 for all of 45 s. 0.4.0 takes them. The contract says that such depots "log on".

**Cause.** It needs a place before it logs, and `place` gives none.

**Fix to try.** Give it its sensors and tokens, and keep its readings as pending.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.

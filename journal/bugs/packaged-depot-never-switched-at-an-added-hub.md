# A packaged depot at an added hub never switched

**Found by** an outside test of the operator's tools.

**How it showed.** A depot's hub had been replaced by one from `hubs.csv`. Three minutes after the upgrade it still ran the old program.

**Cause.** It asked only the hubs on its command line, and the last that the old program complained of. That names one in 30 s, and a hub that is gone took every turn.

**Fix.** It reads the old note for the hubs that the depot has learned of, and asks its home at each complaint, whichever hub that names.

**Cost.** One refused handshake in 30 s, of under 1 KB, for as long as the old program complains.

**Test.** The same as for [converting too soon](depots-converted-while-the-way-back-was-open.md), whose earlier program now complains only of a hub that is gone.

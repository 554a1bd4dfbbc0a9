# Roots that were founded anew disowned all that 0.4.0 had copied

**Found by** an outside test of the operator's tools.

**How it showed.** After an upgrade, a lone root lost its data and was founded anew. `archive verify` called 0.4.0's objects forged, and a depot that then lost its disk refused its own log.

**Cause.** The time up to which copies need no signature was in the roots' state alone.

**Fix.** It is an entry of the catalog's history, made once no hub is awaited after the upgrade. It costs tens of bytes, once.
The first fix made it only when a wait for hubs ended. A converted folder has no such wait, so an upgrade by restart never made it.

**Test.** `roots_that_are_founded_anew_learn_how_far_an_earlier_release_left_unsigned_copies`, for both ways to upgrade.

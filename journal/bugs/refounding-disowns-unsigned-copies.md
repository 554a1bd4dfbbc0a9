# Roots that were founded anew disowned all that 0.4.0 had copied

**Found by** an outside test of the operator's tools.

**How it showed.** After an upgrade, a lone root lost its data and was founded anew. `archive verify` called 0.4.0's objects forged, and a depot that then lost its disk refused its own log.

**Cause.** The time up to which copies need no signature was in the roots' state alone.

**Fix.** It is an entry of the catalog's history, made once a hub has been heard after the upgrade, or once all have if the roots may lack a change. It costs tens of bytes, once.
The first fix made it only when a wait for hubs ended. A converted folder has no such wait, so an upgrade by restart never made it. The second still waited for every hub after an upgrade by a backup, so an outside test of upgrades showed the bug again with one hub down.

**What is left.** If the roots' data is lost before that entry reaches a hub, the history is all of 0.4.0's making, and it still happens.
Nothing in a history's first entry says which release made it. To take every new founding for an upgrade would let a hub's forgeries pass in any network that is founded anew, so that was not built.
What is left to try is a mark in each history that this release begins.

**Test.** `roots_that_are_founded_anew_learn_how_far_an_earlier_release_left_unsigned_copies`, for both ways to upgrade, and `an_upgrade_enters_the_history_though_a_hub_is_away`.

**A limit since 0.6.0.** A mark in new histories cannot help: 0.5.0 has begun histories without one, and their heads are byte for byte those of 0.4.0. So an operator says, with `migrate --believe-unsigned-to`.
That is one audited command, and enters the history. An option of `root` was the first plan, but it would have had to be given to every root, and would have stayed in their units.

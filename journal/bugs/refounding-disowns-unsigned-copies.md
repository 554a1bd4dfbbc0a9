# Roots that were founded anew disowned all that 0.4.0 had copied

**Found by** an outside test of the operator's tools.

**How it showed.** After an upgrade, a lone root lost its data and was founded anew. `archive verify` called 0.4.0's objects forged, and a depot that then lost its disk refused its own log.

**Cause.** The time up to which copies need no signature was in the roots' state alone.

**Tried.** It is an entry of the catalog's history, made once every hub has been heard or given up after the upgrade. It costs tens of bytes, once.

**Test.** `roots_that_are_founded_anew_learn_how_far_an_earlier_release_left_unsigned_copies`.

**What is left.** That test passes, but with real processes [the bug still shows](../../docs/known-issues/lost-or-doubled/roots-that-are-founded-anew-disown-what-0.4.0-copied.md). Why has not been traced.

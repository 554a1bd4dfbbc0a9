# A cut-off depot that boots with a slow clock sounds its siren late

It is [open](../../docs/known-issues/wrong/a-cut-off-depot-that-boots-with-a-slow-clock-sounds-its-siren-late.md), and no fix has been tried.

**Found by** an outside test of depots in outages.

**How it showed.** After a power cut of 130 s, the siren sounded 73 s into a run under a rule of 5 s. With a true clock it took 6 s.

**Cause.** `clock_doubt` in `depot/src/judging.rs` makes each such reading pending, and the depot's list follows only readings that count.

**Fix to try.** When in doubt, page: judge the readings that are pending for the clock too, for the siren alone. Such a run has no id yet, so the list needs a way to show it.

**Test.** `known_issue_a_cut_off_depot_that_boots_with_a_slow_clock_sounds_no_siren`.

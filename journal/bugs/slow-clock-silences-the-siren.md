# A cut-off depot that boots with a slow clock sounds its siren late

**Found by** an outside test of depots in outages.

**How it showed.** After a power cut of 130 s, the siren sounded 73 s into a run under a rule of 5 s. With a true clock it took 6 s.

**Cause.** `clock_doubt` in `depot/src/judging.rs` makes each such reading pending, and the depot's list follows only readings that count.

**Fix.** When in doubt, page. The depot's list also has the run that a sensor's newest such reading is in, joined to what has counted. Its id is made from its start, as it will be when it counts, so a note can be made on it.
Nothing of it is saved or reported.

**Cost.** A sensor whose own clock is far ahead can sound the siren of a depot that has yet to hear the time.

**Test.** `a_cut_off_depot_that_boots_with_a_slow_clock_sounds_its_siren`.

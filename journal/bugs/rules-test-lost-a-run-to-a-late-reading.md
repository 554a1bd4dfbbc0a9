# `rules test` lost a run to one late reading after a relabel

**Found by** an outside test of the operator's tools.

**How it showed.** The roots listed 46 minutes. The sensor was relabelled, and one reading from the middle of the run came late. `rules test` then listed nothing.

**Cause.** It reads in order of the readings' own times, and cut the run at each change of labels. Old, new and old again made three pieces, each shorter than `for`.

**Fix.** A cut is put off while the later readings would have kept the run going. If the old labels come back meanwhile, those readings join it.
They must satisfy the rule under their own labels too. Our first try forgot that, and the seeded test of the readers showed another customer's value in the run.
One finder for each set of labels was weighed first. The late reading would then begin a run that bridges the cold hours up to the relabel.

**Still so.** A late reading that would end the run leaves it in two pieces, as it does with no relabel.

The seeded comparison with SQLite had the same cut in its own query, so it could not see this. That query now joins such readings too.

**Test.** `a_late_reading_that_follows_a_relabel_does_not_break_the_run_that_it_falls_in`.

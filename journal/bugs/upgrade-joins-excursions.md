# An upgrade from 0.3.0 joins two excursions that a relabel had cut, and loses a note

**Found by** an outside test of upgrades.

**How it showed.** After a clean stop and `up`, the second excursion was gone, with its note "stock destroyed".

**Cause.** Reports of 0.3.0 since the snapshot are left out (`Replay::take`), and the depot judges its log again. A relabel now cuts a run only if the rule reads that label. The note waits for its id for good, in `review_catch_up`.

**Fix.** Once its depot is covered past the note's time, a waiting note goes to the excursion of the same sensor and rule that holds its start.
The two are still joined. Keeping them apart needs the catalog to say that a relabel of that release cuts every run.

**Test.** `an_upgrade_keeps_the_note_on_an_excursion_that_a_relabel_began`. It runs no program of 0.3.0: it leaves the note waiting as a conversion does.

**Next to try,** and not built: have `Catalog::run_numbers` part a stay at every relabel up to the version of the conversion. The catalog is stored in the history's first entry, so it can take no new field. That version must be saved in the roots' state, and in `Act::Upgraded`.

**Closed in 0.6.0,** one level lower than that. The roots keep the last version that a release before 0.4.0 made, and each layout has it. `Relabels` joins no numbers up to it, so such a relabel is a retirement and a return, as it was then.
To part only `run_numbers` would have needed no change of layout, but a settled window that reads `previous` would still have changed: `same_afterwards` showed 1 become 2 with `SEED=3`. Repeats are found by a sensor's name, so none counts twice.
A converted note has the version too, so that a depot judges alike before its first config. It is not in the history: roots that are founded anew without a vault begin an epoch, in which ids may change.
Test: `an_upgrade_neither_opens_an_excursion_that_a_relabel_had_cut_nor_joins_the_next_to_it`.
With the program of 0.3.0, `same_afterwards` failed for three seeds of four before, and passed for those three and one more after.

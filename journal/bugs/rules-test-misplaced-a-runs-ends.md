# `rules test` left a relabelled run open, and shortened one at a depot that was off

**Found by** an outside test of the archive's commands.

**How it showed.** A run that a relabel ended was open until the sensor read again, and went on if the label was changed back first. A run of twelve hours at a depot that was off was listed as two.

**Cause.** The trial saw labels only on readings. And it looked further back only if a run held into the period, taking the end of the archive for the end of the run.

**Fix.** A run is cut where the fleet's eras say, but never before its last reading or after the next. An open run holds for good. A run that is open at the edge of what was read is followed on unless its sensor was moved, since a depot may hear of a relabel or retirement late. What is lacking within a listed run is named, even outside the period.

**Cost.** For a sensor that was retired while warm, its depot's later indexes are read.

**What the first fix missed.** Seed 140 of the comparison of all readers, the only one of the first 141 to fail, lacked a run. All its readings were before the margin, and the one that ended it was back-fill under labels that the rule could not hold for.
The trial now looks further back whenever a sensor's first reading is within the period and has one before it.

**Test.** `a_run_from_long_before_is_found_though_the_reading_that_ends_it_has_other_labels`, `a_relabel_ends_a_run_whether_or_not_a_reading_follows`, `a_run_that_is_open_at_a_depot_that_went_off_is_listed_whole` and `a_loss_within_a_run_is_named_though_it_is_outside_the_period`. The older comparison with SQLite had the same misreading of a relabel, and now cuts at its time.

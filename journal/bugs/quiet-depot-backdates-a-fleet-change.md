# A quiet depot that was cut off backdated a change of the fleet

**How it showed.** A tester cut a depot off, and had a door with a `period` open there and stay open for longer than the rule's `for`. The door was then relabelled, moved or retired, or
its depot was relabelled, before the link came back. The excursion was never listed, so nobody was paged. If any other sensor of the depot went on reading, it was. Release 0.2.0 does the same.

**Cause.** A depot ends the old fleet at its last seal or write, and one that is cut off makes no seals. So the change was dated at the door's own reading. The period confirmed the run
later than that, and the confirmation was dropped as one that came after the sensor had been retired.

**Fix.** A depot that has a sensor with a period seals its log to the present before it takes another fleet (`seal_old_fleet` in `depot/mod.rs`). It is then just where a connected depot
would be, and the date is on disk before anything rests on it. An old copy does not, if another disk has reported the change and the copy has read nothing since: its runs have been cut.

**Tests.** `a_period_confirms_a_run_at_a_quiet_depot_that_has_yet_to_hear_of_an_edit` and `a_period_confirms_a_run_at_a_quiet_old_copy_that_has_yet_to_hear_of_a_relabel`.
`an_old_copy_confirms_no_run_that_a_relabel_has_cut_short` holds the exception.

**Where there is no seal,** found by reading. The change was still dated by the last write if the seal failed, if damage had left an open cut at the end of the log, or if the clock had leapt by over 25 hours
and the root could not tell the time. The seal is now made in memory then, and lasts once the note that dates the change is saved. Until then, no report goes past what a restart would find.
A clock that has leapt is used, since the same welcome commits the depot to it. The three tests begin `a_period_confirms_a_run_though_the_depot_hears_of_an_edit`.

**After a restore,** a tester found, the roots could give the version of the depot's fleet to another, and the depot then made no seal. It now makes one whenever it meets restored roots.
The test is `a_period_confirms_a_run_at_a_quiet_depot_though_restored_roots_give_its_fleets_version_to_a_relabel`.

**A depot that was brought back** sealed its old fleet to that moment, so a period confirmed a run over the time that it had been retired. A tester found that, and the first fix had caused it.
The seal is now made when the depot hears of its retirement. The test is `a_period_confirms_a_run_only_if_it_had_lasted_when_its_depot_heard_that_it_was_retired`.

**An old copy that read another sensor** kept the old fleet for all of them, so a period could confirm a run that the other disk had cut short. That was found by reading, and the first fix had made it likelier.
Such a copy now notes that a sensor ended by the cursor, if the cursor has its retirement, is a place in this log, and covers its last reading (`end_sensors_at`). No period confirms a run of it from there on.
The test is `an_old_copy_that_reads_another_sensor_confirms_no_run_that_a_relabel_has_cut_short`.

**Cost.** At most one more write for each change of the fleet. A run that reaches its `for` after an edit, but before the depot hears of that, is listed, as it already was at a depot that kept reading.

# Damage that began at a covered seal hid a loss

**How it showed.** A tester let a depot be idle and covered, cut it off, and sent it four readings. The end of its segment and mirror was then destroyed, from a covered seal on. 11 of 15 readings counted,
with nothing in `lost` and no `reset_at`. Only `damaged` was raised.

**Cause.** The cursor's mark was intact, so there was no reset. The welcome sealed at the cursor, which ended the open cut just before it, and a stretch behind the cursor is not listed.
By reading, a first report that needed no seal could also pass into the cut, so that the listed range began after the readings that it stood for.

**Fix.** A depot that carries on from a welcome first ends any open cut with a seal at the present, which is past the cursor (`end_open_cut` in `depot/mod.rs`).

**Test.** `damage_to_both_copies_of_a_logs_end_from_a_covered_seal_on_lists_the_loss`.

**A hole in that,** which a tester found. If the depot and the root both boot with unset clocks, the welcome has no time, and the cut ended a second after it began. Such a depot now hangs up, and comes again
until the root knows the time. The test is `a_cut_runs_to_the_present_though_the_depot_and_the_root_both_boot_without_the_time`.

**A slow clock,** which a tester tried next. One that fits the log is believed at first, so the range ended early by its error, and nine acknowledged readings were neither counted nor listed.
The cut now ends at the root's time if that is later, by up to 25 hours, and the log goes on from there. If the welcome has no time, the depot holds out for it for 18 s.
The test is `a_cut_runs_to_the_present_though_the_depot_boots_with_a_slow_clock`. Such a depot thus follows a root that is ahead at once, where another takes 12 s.

**A reading that came before the root's time** still ended the cut by the depot's own clock. The file `length` now has the last log time too, and is put aside as `length.former` for as long as a cut is open.
The depot starts its log time from there, as it would have from the undamaged log, so the cut ends after all that was lost. A clock that is over a minute behind that does not fit the log, and the depot waits for a hub.
The file is synced with a batch of readings once in 5 s, and 5 s are allowed for if the machine has rebooted since. The tests are `a_lost_end_is_listed_in_full_though_a_slow_clock_dates_the_next_reading`,
`an_open_cut_reaches_past_all_that_was_lost_after_a_power_cut` and `an_open_cut_reaches_past_all_that_was_lost_though_starts_are_interrupted`.

**What is left.** If `length` is gone too, as it is from a folder of 0.2.0, nothing on the disk shows how far the log had got. The depot is then just like one with a true clock that lost less, and that one has to
take readings: to refuse them until it has a hub would lose more in an outage. Nor can the range be widened later, since it would take in the log times of readings that were acknowledged and must count.
The test is `known_issue_a_cut_ends_early_by_a_slow_clock_if_the_note_of_the_logs_length_is_gone_too`.

**Cost.** Damage that took only seals off the end now lists a range too, since nothing shows that it took no more. There is one more sync in every 5 s in which readings come.

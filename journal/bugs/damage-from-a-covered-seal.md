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

**What is left.** A reading that comes before the root's time ends the cut too, by the depot's own clock. A depot cannot know that its clock is slow, and to refuse readings until it has a hub
would lose more in an outage. Keeping the cut open past readings would take a new record in the log, which has not been tried.
The test is `known_issue_a_cut_ends_early_if_a_depot_with_a_slow_clock_takes_a_reading_before_it_has_a_hub`.

**Cost.** Damage that took only seals off the end now lists a range too, since nothing shows that it took no more.

# Damage that began at a covered seal hid a loss

**How it showed.** A tester let a depot be idle and covered, cut it off, and sent it four readings. The end of its segment and mirror was then destroyed, from a covered seal on. 11 of 15 readings counted,
with nothing in `lost` and no `reset_at`. Only `damaged` was raised.

**Cause.** The cursor's mark was intact, so there was no reset. The welcome sealed at the cursor, which ended the open cut just before it, and a stretch behind the cursor is not listed.
By reading, a first report that needed no seal could also pass into the cut, so that the listed range began after the readings that it stood for.

**Fix.** A depot that carries on from a welcome first ends any open cut with a seal at the present, which is past the cursor (`end_open_cut` in `depot/mod.rs`).

**Test.** `damage_to_both_copies_of_a_logs_end_from_a_covered_seal_on_lists_the_loss`.

**A hole in that,** which a tester found. If the depot and the root both boot with unset clocks, the welcome has no time, and the cut ended a second after it began. Such a depot now hangs up, and comes again
until the root knows the time. The test is `a_cut_runs_to_the_present_though_the_depot_and_the_root_both_boot_without_the_time`. A clock that is set but slow still ends the range early, by its error.

**Cost.** Damage that took only seals off the end now lists a range too, since nothing shows that it took no more.

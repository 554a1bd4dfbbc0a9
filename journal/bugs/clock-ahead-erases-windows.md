# A minute with clocks ahead erased settled windows

**How it showed.** Every node ran for 65 s with its clock 30 days ahead, and was then corrected. The settled windows of 10 s and of a minute were
gone, those queries had no rows for weeks, and every new windowed query was refused.

**Cause.** Retention was counted back from the median of the depots' covered times. Those come from the root's clock, so they were no second
opinion, and the date could never go back.

**Fix.** The date is also bounded by a calendar (`calendar.rs`) that runs on monotonic time. It starts from a time on which the founding, the
clock and the sensors' own times agree. What it misses while the roots are off is made up only by a lead that clock and sensors have both shown
for a whole week.

A depot trimmed its log by the earliest of three clocks, which were wrong together in the same way. It now has a calendar too, and saves it in its
note every hour.

Letting the date go back was rejected: windows that were really forgotten would then be shown as settled and empty. So was catching up at some
slow rate, under which a clock that stays wrong still erases windows early.

**Tests.** `minutes_with_every_clock_ahead_erase_no_window`, `no_reading_expires_because_every_clock_is_ahead`, and those in `calendar.rs`.

**Cost.** One field in the snapshot and one in the note, which is written once an hour. After a node has been off, it keeps that much more for up to two weeks.

**What is left.** A date that every machine and most sensors showed for a week was believed, which has [since been fixed](wrong-date-for-weeks.md). A state that release 0.2.0
has already carried ahead stays there, since its windows are gone.
A depot's restart loses what its calendar had gained since it was saved. At first that was saved hourly, so a depot that never ran for an hour let nothing more expire.
It is now saved more often early in a run, which takes about fifteen more writes of the note. See `a_depot_that_never_runs_for_an_hour_still_trims_its_log`.

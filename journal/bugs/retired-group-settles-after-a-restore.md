# A retired group's windows settled too soon after a restore

**How it showed.** A tester restored a backup in which all of a group's sensors were retired. One had been brought back since. Its windows were shown as settled and empty, and then gained their readings.

**Cause.** A window waits for no depot whose sensors in it are retired. After a restore, only that depot knows whether they still were.

**Fix.** Until such a depot has reported to the restored roots, it holds back the windows that it is not covered past. It tells them of its sensors before it reports.

**Test.** `no_window_of_a_retired_group_settles_after_a_restore_until_its_depot_has_been_heard`.

**Cost.** A flag for each depot in the snapshot. If that depot is away, those windows do not settle until it is back or retired.

**What is left.** A window does not wait for a depot that has never had a sensor in its group, as far as the backup knows. Such a depot's readings amend it, as late ones do. To wait for all would let one absent depot stop every window.

# After a restore, a run that was cut under 0.2.0 lasted until its depot's upgrade

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A tester made a backup, relabelled two warm sensors at a depot of release 0.2.0, upgraded it and restored. One excursion then ended at the upgrade. The other sensor had a period, and got an excursion that never was.

**Cause.** A note of that release does not say when each sensor ended. The depot took the time of its first welcome after the upgrade, and told restored roots so.

**Fix.** That note does have the times of its last changes of fleet, and always of the very last. The depot dates each retirement by those. For an earlier one it takes the sensor's last reading, which is right to a second for one that was working.

**Test.** `a_sensor_that_was_retired_under_the_last_release_does_not_end_at_the_upgrade`.

**What is left.** No file has the time of an earlier change. A sensor with a period may have worked for long after its last reading, and a run may have become an excursion meanwhile. So it gets the earliest change that the note has, which can invent
an excursion but loses none. One without a period that had died before it was retired has its run cut at its last reading. The test is `known_issue_the_last_release_forgot_when_a_sensor_ended_if_the_fleet_changed_again`.

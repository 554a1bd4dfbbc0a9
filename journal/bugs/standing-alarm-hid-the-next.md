# A standing alarm hid the next trouble

**How it showed.** One dead door sensor raised `silent`. A freezer's probe then died, and was named nowhere, even after the door was repaired.
A second lost disk changed nothing in `readings_lost`.

**Cause.** A depot has one alarm of each kind, whose text was fixed when it was raised, and whose alert always had the same labels.

**Fix.** A sign lists its causes: sensors, losses, damaged files, reasons for rejecting, depots behind with the archive. The alarm's text follows them.
A new one, once it has lasted as long as would raise the alarm, replaces the alert with one that has another `noticed_at`, so that it pages.

Two holes were left at first. A late breach between two windows that the alarm already stood for was taken for the same trouble going on. It is
now news unless it adjoins a reported window. And one depot that claimed 65,535 damaged files took all the room for causes in every round, so that
another's second lost disk never paged. At most 200 files are now causes.

**Tests.** `a_new_cause_under_a_standing_alarm_is_named_and_is_a_new_alert`, `a_late_breach_between_two_that_have_paged_is_an_alert_of_its_own`,
`a_depot_that_keeps_claiming_damage_does_not_hide_anothers_second_lost_disk`.

**Cost.** Four bytes of state for each cause, and a new label on some alerts. An alarm of 0.2.0 whose text is no longer true pages once more at the upgrade.

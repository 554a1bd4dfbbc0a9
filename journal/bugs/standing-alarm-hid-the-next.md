# A standing alarm hid the next trouble

**How it showed.** One dead door sensor raised `silent`. A freezer's probe then died, and was named nowhere, even after the door was repaired.
A second lost disk changed nothing in `readings_lost`.

**Cause.** A depot has one alarm of each kind, whose text was fixed when it was raised, and whose alert always had the same labels.

**Fix.** A sign lists its causes: sensors, losses, damaged files, reasons for rejecting, depots behind with the archive. The alarm's text follows them.
A new one, once it has lasted as long as would raise the alarm, replaces the alert with one that has another `noticed_at`, so that it pages.

**Test.** `a_new_cause_under_a_standing_alarm_is_named_and_is_a_new_alert`.

**Cost.** Four bytes of state for each cause, and a new label on some alerts. An alarm of 0.2.0 whose text is no longer true pages once more at the upgrade.

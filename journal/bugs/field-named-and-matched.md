# A field that a mapping named, and that its `*` matched too, was logged twice

**How it showed.** A tester's mapping converted `temperature` from Fahrenheit, and took the rest with `*`. Each message logged 4.0 and then 39.2, which raised an alarm.

**Cause.** Every value was run over every field.

**Fix.** Within one record, a `*` leaves out a sensor that a named field or an earlier `*` gives a reading. It goes by the sensor and not by the field, so a mapping that feeds two sensors from one field still does.

**Test.** `a_wildcard_leaves_a_sensor_to_the_value_that_names_it`.

# Import merged two measurements of a sensor that the file named

**Found by** an outside test of the fixes of import, before release 0.7.0. Release 0.6.0 had it too.

**How it showed.** `sensor,time,measurement,value` had temperatures and humidities under one name, and all were stored as that sensor.

**Cause.** No other column was checked where one named the sensor.

**Fix.** One whose heading says that it names a series is, and `--overrule` takes it as one. The same test found three more layouts that hide a second series, which are still open.

**Test.** `two_measurements_of_one_named_sensor_may_be_two_series`.

**Cost.** Such a file in which a sensor's `location` changes needs `--overrule`.

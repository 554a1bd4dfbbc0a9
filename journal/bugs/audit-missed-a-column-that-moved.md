# The audit log missed a change of owner when a column moved between the files

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** `customer` moved from `sensors.csv` to `depots.csv`, which passed a sensor from bolt to acme. The log had no row for the column or the sensor, and no word of bolt.

**Cause.** The column was in the fleet on both sides, so it had not changed. A sensor's row had only the columns that remained in its file. A rename with a change of owner lost the old text in the same way.

**Fix.** A column that moves has a row for its `file`. A sensor that is relabelled as columns are dropped has a row for each text that it loses.

**Test.** `owners::the_audit_log_has_the_owner_that_a_sensor_loses_as_its_column_goes`.

**Cost.** None.

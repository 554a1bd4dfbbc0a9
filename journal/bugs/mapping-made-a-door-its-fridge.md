# The guide's own mapping counted a door as its fridge

**Found by** an outside test of gateways, with no fault.

**How it showed.** The mapping listed `temperature` and `door`. A fridge that sent both had each warm run ended by a 0, with no alarm.

**Cause.** Whatever a mapping listed was read without a look at what the sensor had come as.

**Fix.** A listed series outranks only one that is not listed. Of two that are, the first has the sensor.

**Cost.** One who renames a measurement must take the old name out of the mapping.

**Tests.** `two_series_that_a_mapping_reads_are_not_one_sensor`.

# An unrelated mapping let a second series take a sensor

**Found by** an outside test of gateways, with no fault.

**How it showed.** With a mapping for `temperature` that read only other lines, a fridge's humidity counted beside its temperature.

**Cause.** A series was taken to have given up its sensor as soon as any mapping listed its measurement.

**Fix.** Its line is read again, and it gives up the sensor only if that no longer names it.

**Cost.** One more line is parsed for each line of a rival, and one for each earlier rival if a mapping could name the sensor.

**Tests.** `a_mapping_that_does_not_read_a_sensors_lines_does_not_free_it`.

# A line's temperature was dropped whenever its battery came with it

**Found by** an outside test of gateways, with no fault.

**How it showed.** With `fridge` and `fridge/battery` in the fleet, `temperature=25,battery=90` got 204, and only the battery counted.

**Cause.** A named field was the tag's sensor only if it was alone, and the line was refused only if it had no reading at all.

**Fix.** Such a field counts if its series has the sensor, and is rejected if none has. It cannot take the sensor itself, since the one field left over is as often `rssi`.

**Cost.** If `fridge` comes by JSON, and its other fields by line, those that name no sensor are rejected until a mapping reads the line.

**Tests.** `a_sensors_field_counts_beside_another_sensors_and_is_refused_aloud_until_it_is_known`.

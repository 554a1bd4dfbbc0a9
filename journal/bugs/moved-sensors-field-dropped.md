# A line got 204, and its moved sensor's field was dropped

**Found by** an outside test of gateways, with no fault.

**How it showed.** `climate,sensor=van temperature=12,humidity=55` lost its temperature once `van/temperature` had moved.

**Cause.** The parser asked whether a field is a sensor here now, and took any other for unused. Alone on its line, it would even have counted as `van`.

**Fix.** The field goes to intake under its own name, which judges it as any reading of a moved or retired sensor.

**Cost.** None.

**Tests.** `a_moved_sensors_field_goes_to_intake_under_its_own_name`.

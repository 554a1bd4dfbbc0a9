# Home Assistant's setpoint counted as the temperature

**Found by** an outside test of gateways, with no fault.

**How it showed.** `number.freezer_temperature` split a thaw of 50 minutes, and no excursion was listed.

**Cause.** The preset named a sensor by `entity_id` alone, and the tag `domain` was no part of a series.

**Fix.** With tags in the series the second is rejected. But the setpoint could still come first, so the preset also passes over the domains `number` and `input_number`. To allow only `sensor` would have stopped every switch and door.

**Cost.** One who logs setpoints must set `unless = false`. A fleet gets the preset when it is next applied.

**Tests.** `home_assistants_setpoint_is_not_its_temperature_though_it_comes_first`.

# Two LoRaWAN devices of one name count as one sensor

This is still [open](../../docs/known-issues/wrong/two-lorawan-devices-of-one-name-are-one-sensor.md).

**Found by** an outside test of clients and connectors. Two ChirpStack applications at one broker each had a device `fridge`. One read 12 and the other 4, and `fridge/t` was logged as each in turn, in 2 runs of 2. Two names passed.
The messages were not made by ChirpStack itself, and The Things Stack's preset was not run.

**Cause.** The preset names a sensor by `deviceName`. Only line protocol has series, so `gateways/measurements.rs` checks nothing else.

**Why it is open.** No fix has been tried. Another name in the preset would rename every sensor of the fleets that use it. To let the first `devEui` hold a sensor, a mapping would need a key for a device's identity,
and operators a way to hand a sensor to a device that replaces a broken one.

**Test.** `known_issue_two_lorawan_devices_of_one_name_are_one_sensor`.

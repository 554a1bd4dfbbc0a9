# Two LoRaWAN devices of one name count as one sensor

**Found by** an outside test of clients and connectors. Two ChirpStack applications at one broker each had a device `fridge`. One read 12 and the other 4, and `fridge/t` was logged as each in turn, in 2 runs of 2. Two names passed.
The messages were not made by ChirpStack itself, and The Things Stack's preset was not run.

**Cause.** The preset names a sensor by `deviceName`. Only line protocol has series, so `gateways/measurements.rs` checks nothing else.

**Why it is open.** No fix has been tried. Another name in the preset would rename every sensor of the fleets that use it. To let the first `devEui` hold a sensor, a mapping would need a key for a device's identity,
and operators a way to hand a sensor to a device that replaces a broken one.

**Fixed in 0.6** in just that way. A mapping's `device` makes the device a series, so the claims that lines have, with their copies at the roots, serve it unchanged. Lines and a device do not oppose each other,
since a device's past may be uploaded as lines. The price is that two series of lines are not told apart while a device has their sensor.

| Where to keep `sent_by` | Why not |
|---|---|
| A label | Replacing a device would be a relabel: it splits the report, and takes the sensor out of `latest` |
| A field of `Profile` | That is in the history's first entry and in layouts, whose stored shapes take no new field |
| A table that `fleet apply` appends to `mappings.toml` | Each change would carry the whole fleet's, and the API's rows could not set it |
| **One more definition for each depot, beside its mappings, which the catalog derives from the rows** | Chosen. No stored type or message changes, and a kept message is judged by what was in force when it came |

Each depot's layout looks through all definitions, so compiling a fleet in which every depot has one takes the square of their number. That was not measured.
A label `sent_by` of an earlier release stays a label. `Edition::Release0_5` replays that release's commands without `device`, which would otherwise turn an apply that changed nothing into a new version.

**Test.** `of_two_lorawan_devices_of_one_name_the_first_has_the_sensor_until_the_fleet_names_the_other`.

At first each depot looked through every depot's `sent_by` for its own. They are in order, so it now searches. `tiertrack check` of 10,000 depots went from 2.3 s to 0.19 s of processor time, and of 40,000 from 92 s to 0.73 s, in debug builds on a busy machine.

# What a mapping passes over, and what it rejects

**Status.** It stands.

**Problem.** Situations from public bug reports were fed to 0.3.0, and it erred both ways. A logger's stored readings got 200 and left no trace, because only *numbers* that a `*` matched were
listed as unused. And a button's bare word, a cleared retained message, a frame on port 0 and a relay's news each raised `rejecting`, and by webhook got a 400, which The Things Stack counts toward disabling a webhook.

**Choice.** Every part of a message ends in one of three places: read, rejected or listed. Rejection is kept for what was meant for one of this depot's sensors.

## Listing

| Option | Why not |
|---|---|
| List texts and lists too, where a `*` matches | Mends the report, but a mapping with named values still drops a `history` beside them |
| List the fields beside each value | Misses a second probe's object next to the first |
| **Mark what was read, then walk the message and list each largest part with no mark** | Chosen. It is complete whatever keys a mapping gains later |

The walk would list a network server's own fields for ever, in a list that has 40 places. So the `codec` key says which part is the device's.

## A message with none of the values

0.3.0 rejected it. That is loud for a mistyped path, and a standing false alarm for Shelly, which sends every component's news on one topic.

| Option | Why not |
|---|---|
| A key that makes values optional | Leaves the default wrong for an ordinary device |
| Pass it over if it has the mapping's time, or the first step of a path | A guess at "looks like this gateway". For a flat path, the first step is the message itself |
| Reject until the mapping has once found a value | The outcome depends on which message comes first |
| **Pass it over, and list what it had** | Chosen. A mistyped path now shows as a silent sensor, with the right path in the unused list |

One loss can be proved from the message, and stays a 400: bytes on a port above 0, nothing decoded, and a device that has a sensor here. Something that is no JSON object is judged by its
topic: the name is filled in as far as the topic allows, and it is rejected if any sensor starts so.

Zigbee2MQTT's topic for each attribute, such as `fridge/temperature` with `4.3`, spells a sensor's name exactly. We do not read it, because with `attribute_and_json` the same value also comes as JSON, and would count twice.

## Histories

An entry is read with the mapping's own `values`, in place of the object that holds the list. A second list of values was the other option: it would have to repeat each `fahrenheit` and name,
and a user who replaced the preset's `values` would have lost the history. The presets read only a list named `history`. Any list of objects with a time might be one entry for each *probe*, which
would then count as one sensor. Dragino's `DATALOG` is a text whose columns depend on the model, so it is listed and not read.

## Reaching outward

`../` is explicit. Looking in the outer message for whatever an item lacks needs no syntax, but gives an item without an `id` its gateway's, and one without a time the wrong one, in mappings that are already stored.
`$.` was dropped because converters from XML really name a field `$`. A name that misses the `../` gets a message that says so.

## Zones

jiff, with its own copy of the zones. Roots check a mapping while they apply a replicated command, so two with different system files could disagree. The copy is read-only data, of which a depot maps only the pages of the zone that it uses.
It replaced the `time` crate in the mappings, at the price of ISO 8601's week dates and ordinal dates.

For the hour that comes twice, taking the earlier misdates the whole second hour, and rejecting all loses two hours of every sensor each year. The nearer to the arrival misdates a queue, and counts a message twice that
is sent again 31 minutes later. We take what the arrival proves, which is that nothing comes from the future, and beyond that only a time within a minute of the present. All live messages are read, and a queue's are rejected by name.

## Units

A time that fits 2000 to 2100 only in another unit is rejected with that unit's name, and is not converted. A clock that began at 1970 writes the same numbers: 30 minutes of nanoseconds are 2027 in milliseconds.
So the message names the clock second.

A bare `NaN` is put in quotes, and the body parsed again, only after it has failed as JSON. A good body pays nothing.

## In 0.6: a message that names a sensor and yields nothing

This narrows "A message with none of the values". An outside test sent ThingsBoard's shape, a list of readings under each device's name. It got 200, with none accepted and none rejected, and an unused field called `*.*`.

An item that is a list of messages now stands for its entries. It is still one message if a path finds a plain value in it by number, as in `[time, value]`, so stored mappings read as before.

For the rest of the kind, Shelly's news of its relay and a mistyped path have the same shape, so no test of the message tells them apart. The sensor is now always named in the unused list, and the message is rejected where that is safe:

| Evidence | Rejected |
|---|---|
| The path's keys are all there, in order, with other levels between them or in other capitals | Always |
| A sensor's name is a key | Always |
| The name comes from a field or the topic, and the path is absent | If it was posted, since its sender chose to send it and reads the reply. Not by MQTT or through a `codec` |
| The value is null or `""` | Never |

The first idea was to look for the path's last key anywhere. Shelly's relay reports its own `temperature.tC`, which would have raised a standing alarm.

`pick` takes one value out of a text. A regular expression would have brought a library into every depot, and a separator with an index cannot read `T=4.2 C`. Its `{}` and `*` never backtrack.
Each picked value has a `Place` of its own, by where it starts.

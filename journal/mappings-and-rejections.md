# Reading gateways' messages, and showing what was refused

**Status.** It stands. [Bugs since](bugs/by-decision.md#mappings-and-rejections).

**Problem.** Of twelve ordinary MQTT payloads, a depot accepted none. A publisher cannot be told that its message was
rejected, and the only trace of that was a file at the depot.

**Choice.** A small declarative [mapping](../docs/mappings.md) is part of the fleet. Each cursor carries one bit for each
reason that the depot is rejecting readings for, and the details are fetched on demand.

## Mappings

| Option | Why not |
|---|---|
| A script, in Lua, JavaScript or jq | A hub passes it to every depot, so a stolen hub key could spend their memory and time. A path cannot loop |
| JSONPath | Its filters are not needed by any of the five formats that we studied, and `serde_json` already has JSON Pointer |
| A parser for each gateway | Each device's codec chooses its own field names, so there would still be a file to write |
| **Paths, a name template, and presets written in the same language** | Chosen. Only this one was built. It does not read Sparkplug, which is binary |

The root fills in presets, so a mapping means the same at every depot. The unit of a Unix time is taken from its size, which
is safe because readings before 2000 are rejected.

Readings without a time were first going to be dated by the clock alone. A broker delivers its backlog in a burst, so all
but the first reading in each millisecond would have been rejected as not newer. They are dated a millisecond apart instead,
for each sensor by itself, so that a long backlog does not run a minute ahead of the clock.

## Rejections

A count in each report would change in every report of a depot with one broken probe. At about a byte each, 1,500 such depots
would send 750 bytes a second, which is 4% of the traffic limit, and samples would cost far more. A set of reasons changes
twice in an incident. The details go as an inquiry, which a hub sends only out of spare budget.

A reason stays set for five minutes and twice the sensor's period. That is counted from the first report that carries it, and
ends only once the root has confirmed so far. Otherwise what was rejected during an outage would expire unseen. The depot
keeps this in memory, since a write for each rejection would let a broken gateway wear out its disk. So a restart forgets it,
apart from the MQTT messages that are kept on disk anyway.

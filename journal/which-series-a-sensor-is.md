# Which series a sensor is

**Status.** It stands. [Bugs since](bugs/by-decision.md#which-series-a-sensor-is).

**Problem.** Release 0.4.0 remembered a measurement and a field for each sensor that a tag named, on the depot's disk. Outside tests found six ways past that: another way of naming the sensor, another tag, an unrelated mapping, a mapping
that lists both, a move and a lost disk.

## What is remembered

| Option | Outcome |
|---|---|
| Add the tags, and keep flags for what mappings had said of a series | Two of the six came from those flags, which were a second and cruder copy of the code that names sensors |
| Guess which tags matter, and ignore `host` | Two gateways with one probe name differ only in `host` |
| **One line of the series, which is read again under the present fleet** | Chosen. A series keeps its sensor for exactly as long as its lines name it. That is asked only when another series comes |

The line also has any fields that its mapping went by. Without them, a sensor named by `{fields.id}` would have seemed free to every rival.

A changed `host` now stops a sensor, aloud, until someone says that it means nothing. Mappings could not say that, nor choose by a tag's value, so they gained `ignore_tags` and `unless`.

## Where

| Option | Outcome |
|---|---|
| A record in the log | It is trimmed, a new disk fetches only the recent log first, and it never reaches another depot |
| The catalog, and so the config | No wait after a move. But each first line would be a change of the fleet, with an entry in the history and a new welcome |
| Guess from the last value | A humidity of 5 is a fine temperature |
| **A map in the roots' state, told and asked through the relay** | Chosen. It goes out of spare budget, as notes do |

A depot tells each claim once, and again to restored roots. That is the sensor's name and its line, about 50 bytes for `temperature,sensor=fridge`. It asks only when a sensor has come or its log has been rebased, so a calm network pays nothing.
A claim has a turn, which rises when a mapping hands the sensor on. The higher turn wins, and the roots' wins a tie. So an old image, or a depot that the sensor returns to, cannot bring back an earlier choice.

Lines of a sensor in doubt get 503 until the answer comes. A depot once logged on after 30 s without one. It now [hears a moved sensor's series in its config](the-inbox-is-a-branch.md), so only a new disk waits, and that has just been linked.

Every line now has its series built and compared, where only tagged ones did. That cost was not measured. The simulator does not have these messages, since it has no line protocol.

## Keys

Idempotency keys cannot go this way. There is one for each request, which the roots' budget could not carry, and each must be exactly as safe as its readings. So [they are in the log](keys-in-the-log.md).

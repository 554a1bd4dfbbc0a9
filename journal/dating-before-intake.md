# Choices that must come out the same when a request is sent again

**Problem.** Three things cannot be decided from a message alone: which of two measurements under one tag is the sensor, the time of a changed value under a repeated `last_seen`, and the time of a reading
that has none. In 0.3.0 a humidity of 55 counted as 55 °C, an open door stayed shut, and a retry counted twice.

**Choice.** Each is decided on the depot's thread just before intake, and synced to a small file before the readings are logged (`daemon/depot/gateways`). The log's own rule stays as it is: a reading is its sensor and time, and the first value stands.

## Idempotency keys

| Option | Why not |
|---|---|
| Save the key after logging, with the receipt | A crash between the two counts the retry twice |
| Save it before, and skip any request whose key is known | The same crash loses the readings. So does a lost tail of the log |
| A record in the log, in the same batch | The best end: one sync, and hubs' copies would carry it through a lost disk. It needs a kind of record, its wire form and an index that outlasts trimming |
| **Save the *times* before, and give a repeat the same ones** | Chosen. The log then decides what is a duplicate, and a repeat gets a true receipt |

The first draft dated on the API's thread, as MQTT does. Two senders of `t1 value=1` can then be given the same millisecond, and one is lost as a duplicate. The same can happen to a key that was saved
just before a failed write, so such a key is taken back before any other batch is logged. Whether it failed is read off the log: its count of records is still the one that the key names. Taking back shortens the file, and so works on a full disk.

Keys are not scoped by token, since a token may be changed between two tries. Two senders that both count from 1 get 422 and an alarm.

**What is left.** The keys are only on the depot's disk.

## A changed value under one time

The log alone cannot say whether a reading at T+1 was a message of its own or a change under T. A window of a few milliseconds would be a guess, and Zigbee's bursts are that close. So each change is noted, the last 16 of each sensor.

Open, shut, open is three readings, so the first message looks like a change when the broker delivers it again. Such messages therefore get a record of their packet id, as those without times do. Syncing that for every
message would have tripled the syncs of an ordinary Zigbee site. It is kept in memory, and saved only when some value is moved, which is the first moment that it can matter.

## Two measurements

The first has the sensor. Rejecting both from the moment that a second is seen would stop a wrong one sooner, but would let one stray line stop a refrigerator's record. A line that is rejected, as a humidity of 85 is by a valid range, claims nothing.
A lone field of another name is the same fault, so a series is a measurement and a field.

For "a mapping says which is meant", we first thought to need no memory: a mapping from `temperature` to `{tags.sensor}` claims every tag. But that takes `door,sensor=back` out of service too, in silence. So another
measurement is unused only for a sensor that has come under a listed one. A door that was working goes on, and a new one is rejected with the remedy.

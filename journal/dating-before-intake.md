# Choices that must come out the same when a request is sent again

**Status.** Replaced. [Bugs since](bugs/by-decision.md#dating-before-intake).

[Stamps in the log](stamps-in-the-log.md) have replaced the files that this describes.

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

[A later decision](which-series-a-sensor-is.md) adds tags, and a copy at the roots.

The first has the sensor. Rejecting both from the moment that a second is seen would stop a wrong one sooner, but would let one stray line stop a refrigerator's record. A line that is rejected, as a humidity of 85 is by a valid range, claims nothing.
A lone field of another name is the same fault, so a series is a measurement and a field.

For "a mapping says which is meant", we first thought to need no memory: a mapping from `temperature` to `{tags.sensor}` claims every tag. But that takes `door,sensor=back` out of service too, in silence. So another
measurement is unused only for a sensor that has come under a listed one. A door that was working goes on, and a new one is rejected with the remedy.

## What it costs

A depot's processor time for each request, in ms, as the least, middle and most of three alternating runs of release builds. The machine had 32 cores and a load of about 60, so only large gaps mean anything.

| Request | 0.3.0 | Now |
|---|---|---|
| A ChirpStack uplink | 0.30, 0.40, 0.56 | 0.36, 0.43, 0.55 |
| 1,200 items under `each` | 3.9, 4.9, 5.0 | 4.2, 5.3, 5.5 |
| 40 readings as JSON | 0.39, 0.52, 0.61 | 0.38, 0.51, 0.56 |
| 100,000 as JSON | 108, 110, 161 | 121, 126, 134 |
| 100,000 plain lines | 195, 196, 266 | 189, 227, 291 |
| 40 lines with a `sensor` tag | 0.37, 0.55, 0.57 | 0.54, 0.56, 0.63 |
| 100,000 with a `sensor` tag | 229, 282, 321 | 281, 338, 417 |
| 100,000 that a mapping reads | | 347, 436, 501 |
| 40 lines without times | 0.43, 0.53, 0.77 | 0.79, 0.94, 1.09 |
| The same with a key, which 0.3.0 ignores | 0.39, 0.40, 0.58 | 0.56, 0.58, 1.04 |

The lines without times and without a key came straight after the large batches, and cost more than with a key, so something else was running then. We did not trace it.

Tagged lines first took 1.44 times as long as in 0.3.0, and now 1.2. We blamed hashing, but a fifth of the profile was `memcmp`. The field `value` was kept as an empty string, and comparing two of those
reads from a dangling pointer under a mask, which seems to be what was slow.

An idle depot has 20.6 MB, against 20.4 before, and a zone adds about 0.1. A full store of 200,000 keys adds 4.3 MB, 25 MB of disk and 0.2 s to a start.

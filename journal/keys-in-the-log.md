# Keys in the log

**Status.** Replaced. [Bugs since](bugs/by-decision.md#keys-in-the-log).

[Stamps](stamps-in-the-log.md) have replaced this record and its reserved times, and done most of what is left. A key still goes where this says.

**Problem.** An `Idempotency-Key` was in a file beside the log. A lost disk's readings came back from the hubs without it, so a repeat was dated anew and counted again. That hit the very gateway
that follows the guide, and sends a batch again when the source shows another `log`.

## Where a key goes

| Option | Outcome |
|---|---|
| Derive the time from the key | A time must be near the arrival, which a repeat does not know |
| Tell the roots, as for [series](which-series-a-sensor-is.md) | One for each request is beyond their budget, and a key could be lost though its readings were not |
| In the log's facts, so that saved totals bring it | 100,000 keys are 4 MB, in every segment's head |
| A record in its readings' batch | Atomic, and one sync. But a batch's readings come before its other records, and a copy may end inside a batch. A hub could hold readings without their key |
| **A record in a batch of its own, just before them** | Chosen. Every prefix of the log that has a reading has its key. It costs the second sync that the file did |

A crash between the two leaves a key without readings. The file took such a key back, lest another request be given its times. A log cannot, so those times now stay reserved. That removed the state of a key in doubt.
A changed value under one `last_seen` does not look at reservations. If another takes its time after such a crash, the repeat is rejected aloud.

## What it holds

One time, and runs for the readings that differ from it. As a rule there are none, and the record is about 40 bytes, by its fields. At one request a second that is 3.5 MB of uplink a day. Times that a mapping read are kept too,
so a mapping may gain or lose its `time` between two tries. Over 256 runs go in several records.

A request with its own times used to leave no key, so the same key with another body was taken, against the guide. It now leaves one.

## Finding it

The old file stays as an index, written once a minute, with the mark up to which it has the log. Without it each start would decode a day of log. It also keeps what 0.4.0 stored. If the log no longer has that mark, or the index has lost lines, the last day is searched again.

A new disk first has only the log since its saved totals, and lacks a last report that never counted. That report holds the likeliest key to be sent again. So an unknown key waits for both, while a hub is in reach.
A count of keys cannot bound that fetch, since a depot with few keys would need all its log. So the guide now states an age for new disks, of 24 hours.

When readings are offered to another line, their keys are logged again only before a reading that is new to it. Logging them always would have doubled them at each turn of two clones.

## The other side files

They stay. Series must reach another depot, which a log does not. Changed values are worked out from an inherited log already. A broker's filters are needed before the log is back, and however old they are.
Frames could be records, at about 30 bytes of uplink each. That was not built, so a frame's second hearing counts if it first comes after a lost disk. [Second hearings are records](bugs/resent-frame-counted-after-a-lost-disk.md).

## What is left

A depot that cannot reach a key logs on, since refusing would blind its own siren for a whole outage. To count once even so,
offering would have to look each key up, and give the readings that follow it the first try's times. That needs the index inside the state machine.
After a move, the new depot would have to ask the old about every key for a day, and keep the readings pending while that one is away. A warm fridge would then not page.

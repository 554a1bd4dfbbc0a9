# Readings that cannot be judged yet

**Status.** It stands. [Bugs since](bugs/by-decision.md#pending-readings).

**Problem.** A depot may be unable to tell whether a reading has counted, after [a move](moved-sensors.md) or with [a hole](holes.md), or whether it is ahead, while its clock is in doubt.
It used to guess, answer 503, or put the reading in a spool that only MQTT had. Several of the [replaced](replaced) entries are about that spool.

| Where to keep them | Against |
|---|---|
| Nowhere: 503 | The wait can be days. A publisher never hears of it, and a gateway's live readings are stuck behind its old ones |
| A file of their own | It needs its own copy, repair and order with the log, and is lost with the disk |
| **Records in the log** | Each reading is logged twice, and the log cannot be trimmed past it |

As records they are synced, copied, fetched and rebased by code that exists anyway. A checkpoint has only their number, and up to 16 spans of the log that hold them. The index in memory follows the log, and is read again from those spans after a restart.
A wait is ended by a record that names a range, and is logged after the reading itself. A crash between the two makes it a duplicate.

What a reading waits for is worked out afresh each time. One that a hole held back may meet a move next, so a stored reason would go out of date.

**What went wrong.** Merging two spans could bring back readings whose wait had ended between them. A rebuilt depot did not fetch those that were older than its retention, so they stayed pending for good (seed 864). And the spool's timer had also retried dead letters that could not be written, so deleting it stopped that until a test failed.

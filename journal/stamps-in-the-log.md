# Stamps in the log

**Status.** It stands.

**Problem.** A reading is its sensor and its time. Where the depot gives the time, a repeat is known only by its message. Release 0.5.0 remembered that in four ways: keys in the log, and frames, changed values and
redeliveries in files beside it. No hub copied those files and no parcel carried them, so each lost disk, move and outage had its own bug. All of it lived in the daemon, out of the simulator's reach.

**Decision.** One record. A **stamp** has a sensor, the time that its reading was given, and its message's id: a key, a frame, a packet, a delivery, or none. A repeat gets the first one's time, and is then an ordinary
duplicate. The depot decides that in the same call that logs, so no other batch can come between. Parsing stays on other threads, in the crate `intake`, which has no sockets, disks or clocks.

| Question | Chosen | Not chosen |
|---|---|---|
| A crash between a stamp and its reading | A stamp holds only if its reading was logged with it or before it. The repeat is stamped again | Reserve the time, as [keys](keys-in-the-log.md) did. Every other way of giving a time then has to know of reservations |
| One record for a message, or for each reading | Each reading. The coder spends almost nothing on a run with one id | A list of sensors, which moves and parcels would have to split |
| What is in memory | The log times of the last 100,000 ids of each kind. The answer is read from the log. The file `stamps` only spares a search | The stamps themselves, which a rebase, a fetch or a rollback would have to correct |
| When a packet id may be a repeat | Until a ping's answer has settled it. `mqtt-session` has that watermark | An id that is drawn and synced for each message, at a write before the log |
| A repeat at the next depot, or after a gap | It is pending for its reach, and the other side is searched by id: 10 minutes for a key, a minute for a frame, half a second for none | Send the roots every id. Or refuse such readings, which blinds the depot's own siren |

## What it costs

A reading with its own time, no key and no frame count has no stamp: the same bytes on the link, and one sync. A million such readings, posted as JSON in batches of 4,000, took a depot 2.9 and 3.1 s of user time,
against 2.8 and 3.1 s just before. Both were test builds, side by side on a busy machine.

These are bytes for each stamp, from the records' coder, with one reading in a message:

| Id | Bytes |
|---|---|
| None | 1.3 |
| A changed value's packet | 4.3 |
| A delivery without a time | 4.9 |
| A frame | 7.4 |
| A key | 13.3, where 0.5.0 had about 40 |

Stamps have a batch of their own, since a copy may end inside a batch. That is a second sync, as the files were.

## What is left

[The limits](../docs/known-issues/limits.md#gateways-and-brokers). A hub that answers for a depot searches only the hour before a key's repeat.

A reading that waits for that search is pending like any other, so it counts under the labels of the moment at which it is judged. One that was kept for a stay which has since ended does not wait, and so
could count again. To pass it on would give every such reading to the next owner. A fix must check it by that stay's own earlier depots, and hold back the release until then.
[That has since been done](bugs/messages-through-two-moves-or-two-disks.md), and replaces this paragraph. [Twins](twins.md) added two facts to a broker's stamps.

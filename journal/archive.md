# A second copy of every reading

**Status.** It stands, as amended by [archiving from the copy](archive-from-the-copy.md). [Bugs since](bugs/by-decision.md#archive).

**Problem.** A depot's disk was the only copy of its readings. Tried as a new user would, replacing that disk lost a fridge's
whole history and raised no alarm. An export needed a route to the depot, and went by log time, so a December that was
uploaded late came out empty. Medicines need five years of records, off site.

**Choice.** Each minute a depot compresses what the root has confirmed, and sends it to its hub, which stores all its depots'
pieces as one object. The depot puts how far it is stored in its cursor. Hubs merge the objects by the hour and by the day.
The archive is the union of its objects, so storing a reading twice is harmless and nothing needs a lock.

**What decided it.** It adds no state to hubs or roots, and no new link. With `bench calm --cellular --hubs 4`, a depot's steady
uplink was 99.2 B/s without it and 110.4 with it, and ingress did not change. It was at worst 71 s behind, and 82 s in chaos.

## Who knows how far the archive goes

| Option | Why not |
|---|---|
| The hub reads the store to find out | A move would wait for the store, and a store that is down would have to be told from an empty one |
| The hub tells the root | A new message, new replicated state, and the root would still have to tell the depot's next hub |
| The depot keeps it on disk | One more write, and a lost disk is just when it is needed |
| **In the cursor** | Chosen. The root keeps cursors already, and every welcome carries one |

A depot sends only what the root has confirmed. Sending sooner would save about ten seconds of exposure, but a disk that was
then lost would leave readings in the archive that never counted.

## How many objects

These are for five years of Coldway, by arithmetic. The target was at most 5 million.

| Option | Objects | Writes a month |
|---|---|---|
| Each depot's minute, kept | 3.9 billion | $330 |
| Each hub's minute, kept | 105 million | $9 |
| Each hub's day | 73,000 | Few, but a sensor's month is scattered over every hub that its depot used, and a merge holds 17 MB |
| **A hub's minute, then a depot's hour, then its day** | 2.9 million | $21 |

An object's name holds the checksum of its index, so two hubs that merge the same objects write the same name. Conditional
writes would have done too, but not every store that speaks S3 has them.

## The coder

The log's own coder keeps batches in order with their log times, and needs a whole segment to learn. A record needs neither, so
the archive has a coder that goes sensor by sensor, on the same arithmetic. One sensor can then be read without decoding its
whole depot. The figures are from `cargo run --example fill_archive`, in bytes a reading:

| Workload | A minute, as sent | A minute, as first stored | A day |
|---|---|---|---|
| Calm | 0.179 | 0.237 | 0.134 |
| Hard | 0.181 | 0.238 | 0.100 |

With one hub's month in the archive, 4 billion readings, exporting one sensor's 2.7 million from `rclone serve s3` took 1.3 to
1.4 s. That was a development build on a busy machine, over loopback.

## Telling no readings from zero

A count of warm readings was 0, and settled, for a fridge that had not read at all. A hidden count beside every query would
have doubled the entries, and asking the archive would make an export read years of readings. Instead a depot now sends an
entry of zero for a count or a sum whose sensors read and did not match. A window with no entry at all had no readings.

## Wrong guesses

- We took the first failure against rclone for a quirk of ranges that cover a whole object, and the small test passed. It answers
  every range with 200, which only the month of data showed. Readers now fall back on whole objects.
- A depot first trimmed up to what its hub had said was stored. Its cursor could be behind that, so it reported as lost what
  it had safely archived. It now trims by the cursor that the root has confirmed, and the simulation fails on a false alarm.

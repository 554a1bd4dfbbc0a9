# A flipped bit in the MQTT spool dropped acknowledged readings

> **Replaced.** Last present in release 0.3.0. The spool is gone. What cannot be judged yet is [pending, in the log](../pending-readings.md).

**How it showed.** It was found by reading the code. The spool's own test allowed a flipped bit to cost two readings.

**The cause.** A line whose checksum failed was passed over in silence.

**The fix.** Each line, and each break between lines, is written twice, so one wrong byte costs nothing. Any line that cannot be read is kept as a dead letter, and raises the `rejecting` alarm.
A spool of release 0.2.0 is read as before.

**Test.** `a_flipped_bit_costs_no_reading_and_wider_damage_is_noticed`.

**Cost.** The spool takes twice the room.

**Wider damage** still destroyed readings, and no source listed them. Each file of the spool now has a copy, and the two are read together. If the same bytes are gone from both, the depot seals
the next millisecond and lists it in `lost`, since those readings had no log time. The tests are `wide_damage_costs_no_reading_unless_it_is_to_the_same_bytes_of_both_files` and
`readings_that_are_destroyed_in_the_spool_are_listed_as_lost_once`. It costs twice the room again, and a second sync.

**A full spool** left messages with the broker, true ones too, and a broker drops what it has no room for. It was full at 200,000 readings, because it is read whole. It now goes on in further parts, which are read
one at a time, until the disk has under 128 MiB free. Such a reading may be neither rejected nor dropped, so at that point the broker is the only place left. The test is `many_readings_from_the_future_hold_up_no_message`.

# A flipped bit in the MQTT spool dropped acknowledged readings

**How it showed.** It was found by reading the code. The spool's own test allowed a flipped bit to cost two readings.

**The cause.** A line whose checksum failed was passed over in silence.

**The fix.** Each line, and each break between lines, is written twice, so one wrong byte costs nothing. Any line that cannot be read is kept as a dead letter, and raises the `rejecting` alarm.
A spool of release 0.2.0 is read as before.

**Test.** `a_flipped_bit_costs_no_reading_and_wider_damage_is_noticed`.

**Cost.** The spool may grow to 16 MiB, instead of 8. Wider damage can still destroy a reading. It has no log time yet, so it is not in `lost`.

# After a move that was undone, an offline depot's readings counted for a later owner

**Found by** an outside test of the clients' record.

**How it showed.** A sensor was moved away from an offline depot and straight back. The depot took ten readings, and the sensor then passed to another customer. When the depot returned, the ten counted for that one.

**Cause.** They were taken in again after the move, and their own number had left. So they got the sensor's newest.

**Fix.** [A reading has the labels of its own time](../labels-of-its-own-time.md), which also says what that costs.

**Test.** `readings_from_after_an_undone_move_count_for_the_owner_of_their_time`.

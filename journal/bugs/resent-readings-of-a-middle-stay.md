# Readings that were sent again were a gap, if their sensor was at other depots before and after

**How it showed.** A tester moved a sensor to a second depot and back. The second lost its disk with 20 warm readings, and the gateway sent them again. The archive had them all, and the report gave 0 s above the limit.
It came with [an earlier fix](../replaced/retired-depot-doubted-for-ever.md), and was never released.

**Cause.** Readings inside a lost stretch are late uploads only if the depot that lost it logged them. The reader took all the time from a sensor's first reading at another depot to its last for another depot's, and that enclosed the stay between.

**Fix.** It leaves out each stretch in which the sensor read at the doubted depot alone. A wait that begins or ends with another depot's reading is still never excused.
Where a block's times are wider than the sensor's own, the reader errs towards a gap.

**Test.** `late_uploads_in_a_stay_between_two_others_are_not_taken_for_another_depots`.

**Cost.** None.

# A move during an outage made up an excursion

**Found by** an outside test of moves.

**How it showed.** A door was open for 4 s under a rule of 15 s, and was listed for the whole outage.

**Cause.** The reading that shut it was dated after the move, so the old depot turned it pending to pass it on. The last value then seemed to stand.

**Fix.** A confirmation of a sensor that has left is not reported if such a pending reading had ended the run in time. Those are records of the log, so events still depend on nothing else.
Ending every run at the move would have paged nobody for a door that really stayed open.

**Test.** `a_value_does_not_stand_if_a_reading_that_was_passed_on_had_ended_it`, and its opposite beside it.

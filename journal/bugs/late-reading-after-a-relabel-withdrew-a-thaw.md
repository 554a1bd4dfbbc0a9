# One late warm reading after a relabel withdrew a true thaw

**Found by** two outside tests, of alarms and of the clients' record.

**How it showed.** A thaw of 50 minutes was listed under `value > max_c`. The limit went from 8 to 7, and one reading from the middle of the thaw came late. The excursion was withdrawn, and nothing took its place. An upload after the relabel could hide a thaw altogether, or shatter it into excursions of a minute that each paged.

**Cause.** The late reading was logged under the new number. Old and new numbers then took turns in the sensor's time, and the rules took each turn for a relabel that cuts the run.

**Fix.** [A reading has the labels of its own time](../labels-of-its-own-time.md), which also says what that costs.

**Test.** `readings_come_to_the_same_whether_they_are_on_time_or_late`.

# A report quoted a passing owner's note while the archive was behind

**Found by** [a review](../runs/review-of-the-last-mends.md) on real processes. It came with [the fix for a customer's own notes](report-withheld-a-customers-own-note.md).

**How it showed.** With the hub down, a unit with an open excursion went to another customer, got a note, and came back. The first customer's report quoted that note.

**Cause.** For what the archive lacked, the report asked the root only for the sensor's present labels.

**Fix.** It also withholds the notes if one is newer than the archive's reach.

**Cost.** A customer's own new note is withheld until the archive has passed it, if the sensor has ever had other labels.
By the code, a sensor of which the archive knows no other labels is not checked at all, so the first handover is still missed while the archive is behind. That was not tried.

**Test.** `a_report_quotes_no_note_of_an_excursion_that_may_be_anothers_beyond_its_period`.

# A report withheld a customer's own note

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps. It came with [the fix for other customers' notes](report-quoted-another-customers-note.md), which gave it as a cost.

**How it showed.** A sensor changed hands, and later had an excursion with a note. While that was open, `report --label` for the new owner withheld the note and its author.

**Cause.** A section ends with the period. For the rest of an excursion, the report asked only whether the sensor had ever had other labels.

**Fix.** It reads the archive for all of such an excursion. The notes are quoted if no era and no reading of it has other labels, and its first reading is there.
If the archive lacks some of it, as it does of any open one, no later era may have other labels either, and the root must have the report's labels now. If any of that cannot be read, they are withheld.

Eras alone would not do. A depot may hear of a relabel late, a logger may upload after one, and the archive may lack the newest.

**Cost.** One more read of the archive, and perhaps a request, for each such excursion. Its values are still only the section's, and a spell of rejected readings that reaches beyond the period still has none.
Notes are also withheld until the archive reaches past the newest, since [a handover and back would be missed](report-quoted-a-passing-owners-note.md).

**Tests.** `a_report_quotes_a_customers_own_note_on_an_excursion_that_reaches_beyond_its_period`, and `a_report_quotes_no_note_of_an_excursion_that_may_be_anothers_beyond_its_period` against going too far.

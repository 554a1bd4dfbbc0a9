# One customer's report had the last customer's reading

**Found by** an outside test of the archive's commands.

**How it showed.** A fridge read 30 for one customer and only 4 for the next. The second's report, from just after the handover, had 30 as its greatest.

**Cause.** The reading that stands as a period starts was taken whatever its labels. Reading the code showed a second way: an excursion that spans the handover brought its least and greatest value from the control room.

**Fix.** That reading stands only under its own labels. An excursion that may be partly another's gets its values from the section's readings, and has no notes if it has none of those. [That still let notes through](report-quoted-another-customers-note.md).

**Cost.** Such a report begins with a gap, until the new customer's first reading.

**Test.** `a_report_has_no_value_of_the_last_customers`.

# One customer's report quoted a note that was made for another

**Found by** an outside test of the operator's tools.

**How it showed.** A warm unit changed hands during an excursion. `report --label` for the new owner, run with an ordinary token, quoted the note about the former owner's stock, with its author. The API withholds that note from the new owner's token.

**Cause.** The report took only the least and greatest value out of an excursion that may be partly another's. It left the notes out only if the section had none of its readings.

**Fix.** Such an excursion keeps only the times of its notes, as in the API. To keep the notes that were made in the section's own time would not do, since a note can speak of any part of an excursion.

Reading the code showed the same leak in the list of rejected readings, where a spell that spans the handover had both owners' values. Those are withheld too.
`excursions`, its export and both pages get their notes from the API, which narrows them. Alerts go to the control room's Alertmanager, and are not narrowed.

**Cost.** For a sensor that has ever had other labels than the report's, notes were also withheld from an excursion that reaches beyond its section, as at the end of a month. [That is mended](report-withheld-a-customers-own-note.md).

**Tests.** `a_report_quotes_no_note_that_may_be_another_customers` and `a_report_has_no_rejected_value_that_may_be_another_customers`.

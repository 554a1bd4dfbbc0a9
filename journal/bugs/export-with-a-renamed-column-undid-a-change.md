# An older export with a renamed column undid a colleague's change

**Found by** an outside test of the operator's tools.

**How it showed.** A colleague handed a sensor to another owner. An older export in which only the heading `owner` had become `customer` was applied. The sensor was the first owner's again, whose token saw its readings.

**Cause.** A rename names two columns and no row, and the colleague's change a row and no column. So the two never met.

**Fix.** A column that is dropped counts as a change of every row that has been changed since the export.

**Cost.** None, but for a folder to which such a change had been copied by hand.

**Test.** `an_export_with_a_renamed_column_undoes_no_later_change_of_a_text_in_it`.

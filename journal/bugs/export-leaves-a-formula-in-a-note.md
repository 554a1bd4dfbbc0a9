# A note reached an export of excursions as a formula

**Found by** an outside test of tokens, in release 0.4.0.

**How it showed.** A customer's note `=1+1` was a cell of the CSV as it stood.

**Cause.** CSV quoting does not stop a spreadsheet from working out a cell.

**Fix.** Notes, names and units go through `sheet::text`, as in the other sheets.

**Test.** `a_customers_note_is_no_formula_in_an_export`.

**Cost.** Such a cell begins with an apostrophe.

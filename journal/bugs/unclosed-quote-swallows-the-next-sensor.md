# A missing quote in `sensors.csv` merged two sensors

**Found by** an outside test of clients and files, in release 0.4.0. It needs no fault.

**How it showed.** In a column that is quoted in every row, one closing quote was missing. `check` passed. The next sensor vanished, and a fridge took its `kind`, and so left its rule.

**Cause.** The field ran on to the next row's opening quote, which leaves the right number of fields. The check looked only for a whole row inside a field.

**Fix.** A quoted text that spans lines must end its field. A label of two lines is still taken.

**Test.** `a_quote_that_the_next_row_would_close_is_named_and_a_label_of_two_lines_is_not`.

**Cost.** None.

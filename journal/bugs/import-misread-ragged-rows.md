# A row with a cell too few or too many was misread

**Found by** an outside test that took its cases from public reports and real loggers' files. Left-out cells made a pressure the temperature. A cut file made -18.5 into -1, and `8,9` under a spare heading was 8.

**Cause.** A row was held only against the last heading, and never against the other rows.

**Fix.** No row with a value may lack a cell in which another of its series has a number. A last value with no line end is refused if it has fewer decimals than every other, and any such line gets a note. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A file whose writer trims empty cells at a row's end may need `--overrule`. A cut that leaves a value like the others gets only the note.

**Test.** `a_row_with_a_cell_too_few_or_too_many_is_refused`, in `crates/import/tests/files/doubts.rs`.

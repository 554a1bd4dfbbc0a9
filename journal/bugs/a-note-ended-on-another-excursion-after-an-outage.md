# After a long outage, a note ended on an excursion that its author never saw

**Found by** an outside test of excursions, alarms and pages. Staff noted a run from second 40, and late readings carried it back to 20. The roots listed it under the id of 20. A later split left the note on the earlier part there, and on the later one at the depot, for good.

**Cause.** As in [the note on a false run](a-note-on-a-false-run-silenced-a-thaw.md). The simulator's judge had met it, and had been given an excuse for a note on another part.

**Fix.** The same, and that excuse is deleted.

**Cost.** The same.

**Test.** `a_note_stays_with_its_first_reading_though_its_run_is_widened_in_the_outage_and_split_afterwards`.

# A late reading voided the note on a repair

**Found by** a review of the changes to pages, on real processes. Release 0.4.0 did not have it.

**How it showed.** An excursion lay within a maintenance, and was acknowledged. One late reading from within it put it back among those that wait for a note.

**Cause.** Any change of an excused excursion renewed it, in case that had taken it out of its window. Only the next tidying looked whether it had.

**Fix.** It looks first, and renews only what is then owed a page.

**Wrong guess.** That the note itself was such a change. It is not.

**Tests.** `late_readings_void_a_note_only_if_they_take_its_excursion_out_of_a_maintenance`.

**Cost.** A pass over the windows and the depot's sensors for each such change.

# An excursion that was escalated as unacknowledged was listed as acknowledged

**Found by** an outside test of pages. It needs no fault.

**How it showed.** A note was written during a maintenance, and the unit stayed warm. Managers were paged, while the counts and the page showed nothing that waited for a note.

**Cause.** The page went by maintenance, and the list did not.

**Fix.** Every 2 s, an excursion with a note takes the time of its last page from the function that decides pages. The list counts no note from before that.

**Test.** `the_list_asks_for_a_new_note_once_a_maintenance_has_ended`.

**Cost.** A pass over the notices, while there is any maintenance.

A property test demanded that any note count. It now works out from its own story which do.

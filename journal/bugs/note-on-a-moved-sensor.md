# A note that a cut-off depot took on a moved sensor never reached its excursion

**Found by** [the outside check](../runs/outside-check-of-0.4.md).

**How it showed.** The old depot had not heard of the move, and listed the run as its own. The roots listed it at the new depot, without the note.

**Cause.** The roots looked for a note's excursion only at the depot that sent it. The depot kept the note, and sent it in vain every hour.

**Fix.** If none of its own fits, they look wherever else that sensor has been. Both the note and the excursion's start must be from before the sender reported the move, so a stolen key cannot stop the pages of every sensor that it once had.

**Tests.** `a_note_follows_a_moved_sensor_if_its_old_depot_took_it_before_hearing_of_the_move`.

**Cost.** None.

# A depot said that nobody had an excursion that the control room had

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** It was headed "Out of range, and nobody has it" after it was acknowledged at the roots.

**Cause.** A depot knows only its own notes, and used the control room's words.

**Fix.** It says that no note was made there.

**Test.** `a_depot_does_not_say_that_nobody_has_what_the_control_room_has`.

# A new founding loses the notes, maintenances and cuts that were made under 0.4.0

It is [open](../../docs/known-issues/lost-or-doubled/a-new-founding-loses-notes-that-were-made-under-0.4.0.md), and no fix has been tried.

**Found by** an outside test of upgrades, on real processes.

**How it showed.** A note and a running maintenance were gone after an upgrade and a new founding, with every `history` in place. Made after the upgrade, both were kept.

**Cause,** by the code. The history of 0.4.0 has no entries for them, and `record_any_upgrade` enters only `Upgraded`.

**Fix to try.** With `Upgraded`, enter the state's notes, unended maintenances and cuts. There may be a million excursions.

**Test.** `known_issue_roots_that_are_founded_anew_lack_a_note_that_was_made_under_release_0_4`. It shows only the note.

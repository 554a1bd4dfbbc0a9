# A new founding loses the notes, maintenances and cuts that were made under 0.4.0

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** an outside test of upgrades, on real processes.

**How it showed.** A note and a running maintenance were gone after an upgrade and a new founding, with every `history` in place. Made after the upgrade, both were kept.

**Cause,** by the code. The history of 0.4.0 has no entries for them, and `record_any_upgrade` enters only `Upgraded`.

**Fix to try.** With `Upgraded`, enter the state's notes, unended maintenances and cuts. There may be a million excursions.

**Test.** `known_issue_roots_that_are_founded_anew_lack_a_note_that_was_made_under_release_0_4`. It shows only the note.

# An upgrade from 0.3.0 joins two excursions that a relabel had cut, and loses a note

It is [open](../../docs/known-issues/lost-or-doubled/an-upgrade-from-0.3.0-joins-excursions-that-a-relabel-had-cut.md), and no fix has been tried.

**Found by** an outside test of upgrades.

**How it showed.** After a clean stop and `up`, the second excursion was gone, with its note "stock destroyed".

**Cause.** Reports of 0.3.0 since the snapshot are left out (`Replay::take`), and the depot judges its log again. A relabel now cuts a run only if the rule reads that label. The note waits for its id for good, in `review_catch_up`.

**Fix to try.** Give a waiting note to the excursion of the same sensor and rule that holds its start, as a depot's notes are. To keep the id too, replay the old reports' excursion events.

**Test.** `known_issue_an_upgrade_loses_the_note_on_an_excursion_that_a_relabel_began`.
It runs no program of 0.3.0: it leaves the note waiting as a conversion does.

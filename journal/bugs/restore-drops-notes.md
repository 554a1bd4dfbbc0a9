# A restore drops the notes that were made at the roots since the backup

It is [open](../../docs/known-issues/lost-or-doubled/a-restore-drops-the-notes-that-were-made-at-the-roots-since-the-backup.md), and no fix has been tried.

**Found by** a review of what the documents called limits.

**How it showed.** The guide said so, while the promises said that every note is kept. The simulator's judge of notes excuses it (`Shift::restored`).

**Cause.** Such a note is only in the roots' state. It is not in the catalog's history, which is all that hubs keep of that.

**Fix to try.** Keep notes in the history, or send each to its depot, which already sends its own again. Either costs traffic, since a token may write 16 MB a day.

**Test.** `known_issue_a_restore_drops_a_note_that_was_made_at_the_roots_since_the_backup`.

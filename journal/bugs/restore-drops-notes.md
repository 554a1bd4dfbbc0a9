# A restore drops the notes that were made at the roots since the backup

**Found by** a review of what the documents called limits.

**How it showed.** The guide said so, while the promises said that every note is kept. The simulator's judge of notes excuses it (`Shift::restored`).

**Cause.** Such a note is only in the roots' state. It is not in the catalog's history, which is all that hubs keep of that.

**Fix.** Each note is an entry of the history, which the root saves before it replies. Restored roots put it on the audit log at once, and on its excursion in the command that lists that again, so it does not page again.
Sending it to its depot was the other choice. That loses it with a retired or lost depot, and needs that depot's link.

**Cost.** About 200 bytes a note at each root and hub, for good. Each packet costs every hub an acknowledgement, and nothing paces notes. A packet for each, out of spare budget, came first. The simulator's shift writes
about one a second, and seed 101006714 then had a stale depot under its tight limit. Now five may go at once, and then one in 11 s. The rest ride on heartbeats.

**What is left.** A note that is made while restored roots still wait for a hub is entered only when that wait ends, so a second restore before then loses it, unless its backup has it.

**Tests.** `a_restore_keeps_a_note_that_was_made_at_the_roots_since_the_backup`. The judge of notes now demands, in every seed, each note that the history has.

# A restore revived a maintenance that had been ended

**Found by** an outside test of restores.

**How it showed.** A week's window was ended after the backup. The restored roots had it in force again, and held a warm fridge's page.

**Cause.** Windows were only in the roots' state. A restore also lost those that were made after its backup.

**Fix.** Making or ending one is an entry of the catalog's history, which hubs keep. The command is a new one: a log of 0.4.0 is applied again at an upgrade, and must not give a history that its hubs lack.

**Tests.** `restored_roots_get_back_from_the_history_each_window_that_was_made_or_ended`.

**Cost.** Each window's labels and note stay in the history for good, at the hubs too.

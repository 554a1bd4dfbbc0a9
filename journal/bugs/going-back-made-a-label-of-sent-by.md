# Going back to 0.5.0 made a label of `sent_by`

**Found by** an outside test of the operator's tools.

**How it showed.** With the way back open, a fleet with that column was confirmed. After going back and upgrading again it was a label for good, and chose no device.

**Cause.** The check of the way back looked at a change's mappings, and not at its columns.

**Fix.** Such a change gets 503 while the way back to 0.4.0 or 0.5.0 is open. We first took it that the refusal of any new column covered it. But `sent_by` is not among a change's columns, since it is no label.

**Cost.** It waits for the first depot's report, or `migrate --no-going-back`.

**Test.** `so_does_a_column_of_senders_which_it_would_make_a_label`.

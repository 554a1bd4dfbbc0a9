# Small files were taken for empty, or for saved

**Found by** a review of the design.

**How it would have shown.** A `history` that a node may not read, or whose heading is damaged, was taken for empty and then overwritten. After one failed write of `revoked-serials`, a hub that restarted would heed a revoked root.
After one of `rejecting.N`, a depot that restarted in an outage would lose an alarm.

**Cause.** Each file had its own rule for failure. Two took any error for absence, and three counted a value as saved before the write.

**Fix.** Only "not found" is absence, and any other error stops the start with the file's name. A damaged `history` is copied to `history.damaged` before it is mended. [`KeptFile`](../a-supervisor-for-every-daemon.md) tries again until a value is saved.
The depot's file must be written before the reply, so it stays on the depot's thread, and is tried again at each step.

**Cost.** A node that may not read those files no longer starts.

**Tests.** `a_file_that_cannot_be_read_is_not_taken_for_empty_and_a_damaged_one_is_kept`, `a_write_that_fails_is_not_saved_and_is_tried_again`, `reasons_that_could_not_be_saved_are_tried_again`.

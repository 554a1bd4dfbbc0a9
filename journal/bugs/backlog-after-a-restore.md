# A backlog that a restore brought back was sent out of budget that had been spent

**How it showed.** The check, in [three harsh runs](../runs/cost-of-the-fixes.md#where-the-rise-came-from) with seed 931209. Depots were stale for a few seconds at a time under `throttled`, after a restore
that had brought back others' backlogs. We took that for a mistake of the checker's. Two more runs with that seed did not show it, so we tried it in simulation, with and without the backlog. The checker is right.

**Cause.** There are two.

1. Restored roots count the minute before the restore as *in doubt*, since it errs high. A backlog may go on up to 80% of the limit while most of the minute is in doubt, since it may be left waiting only
   while half is really in use. But that minute had nearly all been sent. So the backlog took a network that needed 36% to 82%, and its hub was throttled for most of a minute.
2. A backlog must be given half of the limit. A failure that comes next has only the rest, until the minute has passed.

**Fix.** For the first, what hubs say of the minute before a restore counts as sent when the root asks whether there is any to spare.

**Test.** `a_backlog_that_a_restore_brings_back_is_not_sent_out_of_the_minute_before_the_restore`.

**Cost.** Such a backlog starts later. There is one more field in the roots' snapshot.

**What is left.** The second cause: `known_issue_a_failure_just_after_a_backlog_has_used_the_limit_makes_others_stale`. Bytes that have been sent cannot be taken back. The contract wants a backlog to be
sent at half of the limit or more, and the limit to hold, so a failure that needs over half must then wait. Sending backlogs nearer to that half would make it rarer, and would break the first promise whenever the
root's count errs high.

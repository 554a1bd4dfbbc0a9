# An upgrade from an older backup disowns a log that went ahead since

It is [partly open](../../docs/known-issues/wrong/an-upgrade-from-an-older-backup-disowns-a-log-that-went-ahead-since.md).

**Found by** an outside test of upgrades, on real processes.

**How it showed.** With a clock three days fast, `unsigned_ahead` was empty, and `archive verify` exited 1. The depot did come back from a lost disk.

**Cause,** by the code. `allow_unsigned_copies` goes by the backup's cursors alone. [The earlier fix](upgrade-disowns-a-log-that-is-ahead.md) covers only a log that was ahead by then.

**Fix to try.** If the restore awaits depots, take each one's lead from its first report, and enter that too.

**Test.** `known_issue_an_upgrade_disowns_the_copies_of_a_log_that_went_ahead_after_the_backup`. It sets the cursor, and sends no report.

**Fixed in part in 0.6.0,** in that way: a depot's first report that is not behind the roots' time gives its lead, which the depot has signed. `an_upgrade_believes_the_copies_of_a_log_that_went_ahead_after_the_backup` replaces that test.
What is left is a depot that stays switched off until its lead is gone. To believe every depot up to its first report would cover that, but a hub that held a depot up could then forge all that time.
Next to try: the depot signs the last log time that it had when it converted its folder.

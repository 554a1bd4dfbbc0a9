# An upgrade from an older backup disowns a log that went ahead since

**Found by** an outside test of upgrades, on real processes.

**How it showed.** With a clock three days fast, `unsigned_ahead` was empty, and `archive verify` exited 1. The depot did come back from a lost disk.

**Cause,** by the code. `allow_unsigned_copies` goes by the backup's cursors alone. [The earlier fix](upgrade-disowns-a-log-that-is-ahead.md) covers only a log that was ahead by then.

**Fix to try.** If the restore awaits depots, take each one's lead from its first report, and enter that too.

**Test.** `known_issue_an_upgrade_disowns_the_copies_of_a_log_that_went_ahead_after_the_backup`. It sets the cursor, and sends no report.

**Fixed in part in 0.6.0,** in that way: a depot's first report that is not behind the roots' time gives its lead, which the depot has signed. `an_upgrade_believes_the_copies_of_a_log_that_went_ahead_after_the_backup` replaces that test.
What is left is a depot that stays switched off until its lead is gone. To believe every depot up to its first report would cover that, but a hub that held a depot up could then forge all that time.
Next to try: the depot signs the last log time that it had when it converted its folder.

**Then fixed in that way,** and the rule of the first report is gone. As a depot converts a folder of 0.4.0 or earlier, it notes how far its copies may go. It signs that and sends it to the roots, but only while its warrant says less.

- The time is that of its saved totals, plus an hour, and not the end of its log. A depot that is upgraded a week late has logged for that week, and nobody has a copy of it. By the log's end, each such depot would have been named in every warrant, and left open to forgeries for that week.
- The roots take one such word from each depot, within a day of its first report. So a key that is stolen later cannot have forgeries believed.
- A depot that loses its disk before it has linked took the fact with it. Its old copies then look just like a hub's forgeries, and `--believe-unsigned-to` is for that.

The tests are `upgraded_roots_learn_from_a_depot_how_far_its_log_had_gone_ahead` and `a_depot_of_a_release_that_signed_nothing_notes_how_far_its_copies_may_go`.

# A restore forgets who discarded pending readings

It is [open](../../docs/known-issues/lost-or-doubled/a-restore-forgets-who-discarded-readings.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** An acknowledged reading of 30 was discarded. After a restore nothing showed that it had been given up, or by whom.

**Cause.** `record_settling` in `root/src/state/pending.rs` writes only the audit log. Restored roots make again only what is in the catalog's history.

**Fix to try.** Give the order an entry in the history, which on replay only writes the audit log.

**Test.** `known_issue_a_restore_forgets_who_discarded_readings`.

# A restore forgets who discarded pending readings

**Found by** an outside test of restores.

**How it showed.** An acknowledged reading of 30 was discarded. After a restore nothing showed that it had been given up, or by whom.

**Cause.** `record_settling` in `root/src/state/pending.rs` writes only the audit log. Restored roots make again only what is in the catalog's history.

**Fix.** The order is an entry of the history. Making it again writes the audit log, and writes off a retired depot's pending readings if the order did.

**Test.** `a_restore_keeps_who_discarded_readings`.

# A hub forgot revocations when it restarted

**How it showed.** While the honest roots were down, a hub that had restarted said hello to a revoked root, and would have done as it was told.

**Cause.** It kept the list only in memory.

**Fix.** It keeps it in `revoked-serials` in its `--tls` folder, since its data folder may be thrown away. It never takes a serial off, so roots that were
restored without a revocation do not undo it there.

**Tests.** `a_hub_that_has_restarted_still_heeds_no_revoked_root`.

**Cost.** One synced file at each hub for each revocation. A hub on a new machine knows nothing until a root answers.

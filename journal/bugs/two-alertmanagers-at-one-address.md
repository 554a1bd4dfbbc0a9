# Of two Alertmanagers at one address, one could be down with no alarm

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** Two were behind one proxy, at different paths. One was down, and `undelivered` was not raised.

**Cause.** Failures were kept by host and port, so each success erased the other's failure.

**Fix.** The name has the path too. Those that still have one name, as tenants that differ only in their passwords do, are numbered.

**Tests.** `alertmanagers_at_one_address_have_names_of_their_own`.

**Cost.** None.

# A new disk never learned keys that were over a day old

**Found by** an outside test of gateways and clients.

**How it showed.** A repeat counted again after 24.5 hours and a lost disk, though all of the log had been fetched.

**Cause.** The search for keys began a day before the end of the log, and never went back.

**Fix.** It goes on backward through whatever the disk has or gets, until the index has 100,000 keys. Readings without times under an unknown key wait for that.

**Cost.** A depot's first key has its whole log searched, once, in steps of 200,000 records. Such readings may get 503 meanwhile.

**Test.** `a_new_disk_knows_a_key_from_over_a_day_ago_once_it_has_that_log`.

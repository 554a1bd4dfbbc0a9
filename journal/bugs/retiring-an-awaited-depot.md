# Retiring a depot that an upgrade awaited took its readings back

**Found by** an outside test of the operator's tools.

**How it showed.** A folder of 0.3.0 was converted, and the 503 named a depot that had been destroyed. It was retired, and answers resumed. It went from 39 readings to 0, and settled windows settled again, lower.

**Cause.** The wait passed over any depot that was retired or revoked, which is right only for one that was so when the wait began.

**Fix.** Who is awaited is fixed as the wait begins. Only that depot's report, or `--call-it-a-restore`, ends it.

**Cost.** One more command for the operator.

**Test.** `a_depot_that_is_retired_while_a_migration_awaits_it_is_still_awaited`.

# Closing a depot that restored roots awaited moved its readings to another

**Found by** an outside test of restores.

**How it showed.** A depot was off during a restore, so it was retired and its sensor moved. The logger sent one reading again at the new depot. When the old one came back, 30 readings that had counted there counted at the new one, and their excursion and its note were gone.

**Cause.** The roots imposed a release at the backup's cursor, as if nothing later had counted.

**Fix.** A depot that is retired before it has reported again is listed as `lost` from that cursor to its retirement, until it does. No release is imposed while that is so.

**Cost.** Readings from before the move stay pending at the new depot until the old one reports, or an operator settles them. The stretch is listed though it may hold no reading.

**Test.** `closing_a_depot_that_restored_roots_await_leaves_its_readings_where_they_had_counted`.

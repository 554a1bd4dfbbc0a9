# A time that ended in `[UTC]` was read in the mapping's zone

**Found by** an outside test of gateways.

**How it showed.** Readings were misdated by the offset of that zone.

**Cause.** Only a numeric offset was looked for.

**Fix.** A zone in brackets is obeyed, and one that is unknown is rejected.

**Cost.** None.

**Tests.** `a_time_that_names_its_zone_is_read_in_that`.

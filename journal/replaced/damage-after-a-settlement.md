# Damage just after a reset cost sound readings

**How it showed.** The simulator found it, with seed 99310264. A depot came back from behind a copy and was reset. Before its first report had counted, damage took 20 of its batches. Of
its readings, 117 never counted, though about half of those were still on the disk. `lost` listed one millisecond.

**Cause.** Up to 50,000 readings are logged again at one log time. A settlement gives each gap a time of its own, but only the gaps that there are when it is made. A later one
shared its time with sound readings, and the whole of a time is listed as lost.

**Fix.** A settlement cannot be changed, since a report that rests on it may be on its way. So a depot that finds sound readings at such a time, beyond its cursor, asks for another reset
(`settled.rs`). The next settlement knows of the gap.

The root used to ignore that request from a depot that no hub had adopted since its reset, as there was nothing to lose. Our first version therefore left such a depot stale for good. The root now grants it,
but only once in 12 s. Without that, a stolen key made other depots stale, as `a_depot_that_loses_its_disk_at_every_welcome_makes_no_other_stale` showed.

A hub of release 0.2.0 passes on nothing to settle by, so no reset is asked for there, and the time is listed as before.

**Test.** `damage_to_some_readings_that_are_to_be_logged_again_costs_no_others`.

**Cost.** A second reset, which mostly moves `reset_at` by one millisecond. A number for each depot in the snapshot.

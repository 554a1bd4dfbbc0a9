# An archive that is started again after a loss does not get the fleet

**Found by** an outside test of the operator's remedies.

**How it showed.** `ask` could not group by region two readings that were archived after the remedy, even once every node had restarted.

**Cause.** The roots have the fleet stored only while `stored < fleet` (`root/src/state/moves.rs`). The new archive has the old one's id, so nothing resets that. Adding a sensor mended it, in one run.

**Fix.** A hub looks for the fleet after it has stored readings: the first time, after any failure, and about once an hour. If there is none it tells the roots, which have the fleet and every move stored again.

**Cost.** One listing each time. A new network may store its fleet twice.

**Test.** `an_archive_that_is_started_again_gets_the_fleet`.
It runs real processes, since the simulator's archive keeps no fleet.

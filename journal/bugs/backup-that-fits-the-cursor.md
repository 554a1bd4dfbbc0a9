# A backup that fitted the root's cursor brought nothing back

**How it showed.** The simulator found it, in plans that were made to break [another fix](damage-after-a-settlement.md). Damage took a reading from the middle of a log before it was covered, so it was listed as lost.
A backup that had it was put back, and it still did not count.

**Cause.** Nothing had been logged since the backup, so it had the mark that the damaged disk had reported. The depot carried on with no reset, and only a reset revives readings.

**Fix.** A depot asks for a reset if it has fewer damaged files than its cursor says, and has readings in a range that the cursor lists as lost ([`reset.rs`](../../crates/protocol/src/depot/reset.rs)).
Ranges that it has listed for its own reasons are passed over. After the reset they are all under the floor, so it asks only once.

**Test.** `a_backup_that_fits_the_roots_cursor_brings_back_readings_that_were_listed_as_lost`.

**Cost.** That reset, as with any other backup.

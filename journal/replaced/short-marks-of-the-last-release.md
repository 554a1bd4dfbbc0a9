# A backup could count a reading twice after damage under release 0.2.0

**How it showed.** A review of [the fix that revives readings](backup-after-damage.md) suspected it, and a test confirmed it. Damage at a log's end made it forget a reading, which a gateway then sent again.
After the upgrade, a backup that had the reading was put back, and revived it.

**Cause.** A cursor says so when damage has left its log's marks short. Release 0.2.0 never said that, and its silence was taken to mean that the log had forgotten nothing.

**Fix.** The root takes any range that 0.2.0 listed for one that may have left the marks short. Those are the ranges that a cursor had before the upgrade, and those that come from or through a node of that release.
A hub now lets the root see which its depots are.

**Test.** `a_backup_revives_no_reading_that_a_log_of_the_last_release_may_have_taken_again`. The hub's part has none.

**Cost.** One more time for each depot in the snapshot. After such a loss, a backup revives a reading only if it has a later one of the same sensor, and goes by the root's bounds.

**What is left.** A depot that lists such a range and is upgraded before its hub has passed that on is taken at its word.

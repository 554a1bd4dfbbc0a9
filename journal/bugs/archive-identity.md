# Hubs archived to the wrong place, or to none, and nothing said so

**How it showed.** A hub whose share was not mounted made the folder on its own disk. A hub with a mistyped `--archive` stored
there. In both cases `archived_to` passed readings that `record` could not find. A hub with no `--archive` let its depots
trim what was never archived, and raised no alarm.

**Cause.** Nothing said which archive was the network's. The folder was not even checked for a depot's first piece.

**Fix.** An archive has an id, which is an empty object in it. The roots keep the first id that a hub offers, and give it in
every sync. A hub looks for that object before and after each write, and before it reads a history. No hub makes a folder.
A hub with no `--archive` in a network that has one takes pieces and stores none, so it is an outage like any other. `up` and
`deploy` pass `--no-archive` when that is meant.

An archive of release 0.2.0 gets its id from the first upgraded hub. An empty place is not given one once readings have been archived.

**Tests.** `another_archive_or_none_is_an_outage_and_a_moved_one_is_not`, and `crates/archive/tests/archive/identity.rs`.

**Cost.** Two more small reads of the store for each write, and nine bytes in a sync. Two new messages, and a field in the
roots' state. A folder must be made before hubs can use it. A move must take `id/` along, and leave no copy of it behind.

**Found in review.** If `up` could not make the folder as it started, nothing ever made it. It now tries until it has. The test is
`a_folder_that_up_cannot_make_at_first_is_made_once_it_can_be`.

**What was left.** In a new network, a hub with a mistyped URL [could be the first to store](mistyped-archive-stores-first.md).

# An archive that is started again after a loss does not get the fleet

It is [open](../../docs/known-issues/wrong/an-archive-that-is-started-again-never-gets-the-fleet.md), and no fix has been tried.

**Found by** an outside test of the operator's remedies.

**How it showed.** `ask` could not group by region two readings that were archived after the remedy, even once every node had restarted.

**Cause.** The roots have the fleet stored only while `stored < fleet` (`root/src/state/moves.rs`). The new archive has the old one's id, so nothing resets that. Adding a sensor mended it, in one run.

**Fix to try.** Have a hub look for the fleet's history whenever it checks the archive's id, and tell the roots if it is missing, so that they store every move again too.

**Test.** `known_issue_an_archive_that_is_started_again_never_gets_the_fleet`.
It runs real processes, since the simulator's archive keeps no fleet.

# A record asked a hub that had no copy

**Found by** an outside test of the fixes of records, before release 0.7.0.

**How it showed.** A depot was off and its hub went down. A record of a period that was wholly archived got 409, unless the fleet's first hub happened to be a watcher.

**Cause.** Two fixes were made side by side. One taught the roots which hubs hold a depot's copy. The other chose a hub in the way that the first had just replaced.

**Fix.** The second choice is deleted.

**Test.** The script that showed it, which passes. No test of the project tells the two choices apart here.

**Cost.** None.

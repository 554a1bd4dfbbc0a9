# No alarm named a depot's wait for the archive

**Found by** a review of [the fix that made it wait](holders-error-passes-for-a-hole.md).

**How it showed.** A depot and its hub lost their disks while the archive was away. The depot stayed stale for as long as we watched, and the alarm said only that "its data through h1 was 14 s behind".
A hub that had merely been started without its `--archive` had the same effect. Release 0.4.0 made a break after 12 s.

**Cause.** A depot that waits has no session, so the roots hear nothing of it.

**Fix.** A hub that has given such a depot unsure answers for 20 s tells the roots, and again every 20 s. They raise `waiting`, with the ways to give up, while that depot is stale and its cursor has not moved.
The depot knows better whether it waits. But its word would need a second new message, and a limit at the hub on how often it is passed on.

**Cost.** One message, and a field for each depot in the roots' state. The alarm names the hub that asked, and leaves it to the hubs' logs to say which holder fails.

**Test.** `an_empty_disk_waits_for_an_archive_that_is_down_if_no_hub_has_its_log` demands that the roots know of the wait after 30 s and 85 s, and not once it is over.

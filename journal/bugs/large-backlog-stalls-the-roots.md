# A large backlog stalls the roots as it is published

This is still open. `known_issue_publishing_a_large_backlog_stalls_the_roots` shows it.

**Cause.** A batch has one log time, so all its rows and events count in one command, which takes some microseconds for each. Intake keeps a batch to a million rows.
Release 0.2.0 allowed more, and four million stopped a busy root for 14 s. A hub checks such a backlog on its only thread, too. And a root decodes a hub's frame, which a stolen key can fill with two
million items, on the thread that serves all hubs.

**What a fix needs.** Nothing was built. The published pieces would stay beside the ledger as a layer that every read merges, and be entered a little at each tick. But the
command that publishes them must still find each row that they make too wide for a relative bound, and the ledger has no index of those that are not exact. Excursions would need a layer of their own.

**The batch with over four million events** was listed beside this, since [its oldest excursions are left out](wide-batch-shuts-depot-out.md). Nearly two million newer ones of the
same depot remain. An excursion is promised only "while it is among the newest million", so the roots would have dropped those within a minute, as [the guide](../../docs/excursions.md) says.

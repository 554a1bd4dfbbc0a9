# A hub of release 0.2.0 can store in another archive, and is believed

**How it showed.** Reading found it. Only upgraded hubs [check the archive's id](archive-identity.md). One of 0.2.0 with a mistyped `--archive`, or a share that is not mounted, stores there, and `archived_to` passes readings that the record lacks.

**No fix is possible at the roots.** Wire 17 says nothing of where a hub stores, and no root reads the archive. So a right hub and a wrong one send the same bytes, and the roots can only believe both or neither. To believe neither is worse:

- It would save no reading. The hub tells the depot directly that a piece is stored. The depot, which is of that release too, then never sends it again while it runs, and may trim it.
- `archived_to` would stand still under every hub that is set up rightly and has yet to be upgraded. That breaks promise 8 and raises `archive_behind`, in every upgrade.
- The mark is one time in the depot's own cursor. The depot repeats it through the first upgraded hub, which cannot tell who stored what. To go on refusing it would stop that depot's `archived_to` for good.

The readings stay on their depots for the retention, and in the other place. `tiertrack archive verify` finds the gap.

**Test.** `known_issue_a_hub_of_the_last_release_is_believed_though_it_stores_in_another_archive` has a hub speak wire 17 to the roots, beside an upgraded one.

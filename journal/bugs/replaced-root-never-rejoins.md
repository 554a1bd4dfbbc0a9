# A root with a disk from before a rebuild never rejoined

**How it showed.** A root was put back from an image that was older than its last rebuild, and all three booted together. It gave 503 for good.
If the image was from before a restore, all three did.

**Cause.** It found its own id in the membership on its disk, so it never asked to join. And the sound roots took the old group's
term and last entry for a floor that they had to reach before any of them could lead.

**Fix.** A member that cannot serve asks the others once a second. If a leader with a majority of the names lacks its id, it sets its data aside and joins afresh.
Members also tell each other the ids of the memberships on their disks. Ids are random, so two disks with none in common are of different groups, or one is older than
every disk of the other's day. Such a peer gives no floor, and counts among those that have forgotten, of which there must still be only a minority.
That needs no id for the group, which the disks of release 0.2.0 would lack.

**Tests.** `a_disk_from_before_a_rebuild_rejoins_when_all_reboot` and `a_disk_from_before_a_restore_rejoins_when_all_reboot_and_holds_up_nobody`.

**Cost.** Two small calls a second from a member that cannot serve. If *most* roots are put back from images of an earlier group, that group carries on, and the newer data
ends up in `group.old`. It looks just like the case above from the other side.

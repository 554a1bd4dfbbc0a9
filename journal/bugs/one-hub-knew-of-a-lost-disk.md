# Only one hub knew of a disk that restored roots had forgotten

**How it showed.** A review of [the fix](../replaced/restore-hides-a-lost-disk.md) took up what it had left. A depot went back to an image and the roots were restored. If the depot's hub had lost
its disk too, nothing showed the loss, and windows settled short. If that hub was only away, `reset_at` came late. The promises are meant to hold through the loss of any hub's disk.

**Cause.** A depot's marks were kept only by the hub that they were reported to.

**Fix.** A hub passes them to its watchers, after each echo (`hub/watch.rs`). One of those is its depots' first fallback, which a depot asks in any case when it finds the roots restored.
A new link is told all that the hub remembers. A watcher keeps each hub's word apart, bounds it, checks that a depot would accept it, and does not pass it on.

| Option | Why not |
|---|---|
| Have the depot tell its standby hubs | Each note costs about 170 bytes of uplink. One a beat would nearly double a depot's traffic, and fewer would miss a recent image |

**Tests.** `a_lost_disk_is_shown_in_time_though_its_hub_has_forgotten_it_or_is_away`, `a_watcher_that_was_away_is_told_all_that_a_hub_remembers`, and those in `hub/watch.rs`.

**Cost.** About 50 bytes a second for each depot on each link between hubs, which is neither ingress nor uplink. The file `reported` is three times as long. A depot that starts is
told its marks by its standby hubs too. A stolen hub's key can leave false marks with its watchers, where they outlast its revocation: [SECURITY.md](../../SECURITY.md) says what to do.

## A loss that is learned of late

If the hub and its watchers are all away, or none is among the depot's first eight hubs, the reset comes when the depot next reaches one. `reset_at` cannot then be put where the loss was, since `latest`, `previous`
and runs have been covered past there without starting afresh. So nothing said which windows were short.

**Fix.** The first report after that reset names the time from the parting to the lost disk's last mark, or to this disk's next reading if that is sooner, and the roots add it to `lost`. It is the only range that is listed in
covered time. No reading had counted in it, so no answer changes. The test is `a_lost_disk_that_restored_roots_hear_of_late_is_listed_where_it_was`, and the cost a field in a cursor and one in the note.

## What is left

Take two networks with the same backup. In one, the depot ran on after its image was made, and then went back to it. In the other it was switched off when the image was made, for as long. The depot's disk and the
restored roots are the same in both, and so is every hub but its own and that one's watchers.

- **While those are away,** every node that can be asked behaves alike in both. In the second the depot must be current within 30 s of having a path, its windows must settle, and it must have no `reset_at`. So in the
  first the loss cannot be shown until one of them is back. That is `a_lost_disk_is_shown_late_if_its_hub_is_away_after_a_restore`.
- **If they have all lost their disks,** the two stay the same for ever, unless the lost readings had been archived. So no fix is possible for those of the last minute or two, nor for any in a network with no archive.
  That is `a_lost_disk_is_not_shown_if_its_hub_and_the_roots_forget_it_too`.

The archive does tell the two apart if the image is older than that. Its readings are then not lost, and `record` has them, but the restored roots' windows lack them unmarked. A hub could search the store after
each restore for readings in time that a depot has reported as empty, and have that listed as above. That has not been tried.

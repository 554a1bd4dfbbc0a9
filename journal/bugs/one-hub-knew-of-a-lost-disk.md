# Only one hub knew of a disk that restored roots had forgotten

**How it showed.** A review of [the fix](restore-hides-a-lost-disk.md) took up what it had left. A depot went back to an image and the roots were restored. If the depot's hub had lost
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

**What is left.** If the hub and all its watchers lose their disks, or it has no watcher, no node has any trace of the lost readings, but for the archive. If they are all away, or none
is among the depot's first eight hubs, the reset comes when the depot next reaches one.

# Messages were lost or doubled through two moves, or two disks

**Found by** [the simulator's messages](../messages-in-the-simulator.md), and the last two by [a second reader](../runs/messages-through-moves-and-crashes.md).

| How it showed | Cause | Fix |
|---|---|---|
| A kept repeat counted again if its sensor had moved on | The catalog forgot a stay's earlier depots when it ended, so nothing could be checked for it | It keeps them. The stay's release waits for its checks, and the readings count in it |
| Seed 605: one of two messages that a clone and its depot gave one millisecond was lost | The second was a conflict, or a duplicate if its value was equal. Its stamp was even logged for the first one's reading | [It gets the next free time](../../crates/depot/src/stamps/clashes.rs). One with no id is given one, so that it can be offered twice |
| Seed 117: a frame counted under two mappings | Another value was allowed for only just after a change of mapping. A cut-off disk has the old one for much longer | It is allowed for in all that another disk or depot brings |
| Seed 284: readings from before a retirement waited as `retired` | A clone logs that it has heard where its log ends, which was 22 s before the retirement | A sensor works until the later of that and the catalog's time. Revival already covers the queries |
| With real processes, ten readings with their own times counted at two depots | A sensor that comes back has readings pending under two numbers, so a parcel has its name twice. A hub that answered for an absent depot searched only for the last | It searches by name |
| From reading: a moved sensor's first ten minutes under a key sounded no siren while its old depot was away | The depot's own list took only pending readings from before `moved_at` | It takes all that wait for a move |

**The release.** To hold it back can deadlock: a sensor that goes to and fro has each depot wait for the other's. So such a check names the version that began its stay, and the root asks only for releases up to that. A depot releases whatever ended before its first stay that is still being checked.
Other sensors that left later do wait, since a release is one version.

**A wrong guess.** The first try went on taking a shared broker's messages for as long as the release waited. In 33 of the 243 histories that counted a retired sensor's readings, or gave them the next owner. The latter had been excused:
the oracle let any reading that had been pending count under later labels. It now allows that only after a lost or cloned disk.

**Tests.** `two_depots.rs` and `two_disks.rs` in `crates/sim/src/cases/messages`, and `a_moved_sensors_first_requests_without_times_sound_its_siren_while_its_old_depot_is_away`.

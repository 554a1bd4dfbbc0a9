# A stolen key could do harm through offers of forgotten sensors

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

After a restore, a depot [offers the roots](restore-relabels.md) the sensors that they have forgotten. Reading that code with a thief in mind, and then
playing one in the simulation, showed four holes.

| How it showed | Cause | Fix |
|---|---|---|
| A depot that answered every welcome with an offer of 8 KB made the others stale, at any time | Offers were paced for a hub, and only while the budget had nothing to spare | While a depot's offers leave its config as it is, its hub passes on 80 bytes/s of them, after the first two |
| A hub made up sensors for a depot that reported through another | The roots did not look at which hub an offer came from | They hear only a hub that the depot is a member of, or is placed at |
| One message could have every root try a change of fleet for each of 1,500 depots. This was read, not run | If the offers could not all be granted, each was tried alone | Four are, and the rest are made again |
| Offers pushed changes out of the audit log: 150 for each of 1,500 depots are more than it holds | Their entries counted as changes | They share the room of acknowledgements, where whoever holds most gives way |

**Tests.** `a_depot_that_makes_offers_without_end_makes_no_other_stale`, `a_hub_cannot_make_up_sensors_for_a_depot_that_reports_through_another`,
`what_depots_tell_of_their_sensors_pushes_no_change_out`. The third hole has none.

**Cost.** A depot whose largest offer is lost twice in a row waits up to 100 s to make it again.

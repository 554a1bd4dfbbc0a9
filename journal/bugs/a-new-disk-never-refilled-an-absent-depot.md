# A hub's new disk never got the log of a depot that was off

**Found by** an outside test of the operator's tools.

**How it showed.** With no archive, a depot's two hubs got new disks 75 s apart while it was off. It came back on a new disk with none of its 20 readings. `copied_to` had stood throughout.

**Cause.** Only a depot's session made a hub look for what it lacked, and an empty disk does not know the names of the depots that it had.

**Fix.** A watcher says what it holds of a hub's when it links. The hub looks for each in its store, fetches the last two days of any that it lacks and their totals, and has its other watchers check. The roots could have named the depots instead, but at a cost to the traffic limit, and they do not know what a guest has left.

**Cost.** About 40 bytes and one look at the store's index for each depot, whenever a watcher links.

**Tests.** `the_log_of_a_depot_that_is_off_outlasts_new_disks_at_each_hub_in_turn`

# A hub that was down was taken to hold nothing

**Found by** a reading of the code, for places where silence passes for absence. Several cases of the simulator demanded it.

**How it showed.** A depot lost its disk while the only hub with its log was down, or while that hub's disk hung. After 12 s there was a break: `latest` was emptied, and open excursions were cut for good.
After a restore, readings at such a hub came back as strays, under the present labels.

**Cause.** A fetch ended once the hubs *with links* had answered. A hub whose own disk did not answer in 1.5 s said that it lacked the log. A list of ends could not say that a holder had failed, so it was never asked for again.

**Fix.** Before it does without log that may have counted, a depot needs a sure denial from every hub on its list. It names the rest to the root every 10 s, and logs on. The root raises `waiting`, and excuses those that are retired, revoked or given up.
Ends are asked for again after any failure, 5 s later at first and ten minutes at most.

| Who decides whom to await | Against |
|---|---|
| The root, from the hubs that the depot has reported through | It is narrower. But watchers hold copies too, and only hubs' command lines say who those are |
| Each hub, by being unsure while a watcher is away | To give up on one hub would not make its neighbours sure |
| **The depot, from its own list** | It may wait for a hub that never had its log. That takes a true hole as well |

Damage to log that no root has covered waits for no silent hub. Whatever that holds comes back as a stray, and has never counted under other labels.
After a restore, a process that was itself reporting waits for none either, since its disk is no image. After an upgrade the root excuses all hubs, unless the disk is known to be another.

**Cost.** A depot with a true hole is stale until each hub is back or given up, and dials every hub once. The wait costs the root about 90 bytes each 10 s. It is four messages on the wire, in place of one.

**Left open.** The root's excuse is not signed, so a hub's key can end the wait. A new query's past still does without a silent hub. A lost disk whose clock was ahead leaves log times that have yet to come, and after a restore those readings are still strays.

**Tests.** `sim/src/cases/silent_holders.rs`.

# Asking the hubs that hold the copy

Three parts of the root ask a hub about a depot that is away: a check of moved readings, a retired depot's last values, and the draining of its log to the archive.
Each chose its hub in its own way: by the parity of an id, the fleet's first, or the next two in the list. With three hubs any choice works, and so all passed their tests.
An outside test with 8 and 16 hubs [doubled readings](bugs/accept-asked-one-hub.md) and [left a window unsettled](bugs/a-closed-regions-window-never-settled.md).

A watcher lets only the hub that it watches read that hub's records. So once a hub is down, only its two watchers can answer for its depots.
`State::hubs_with_copy` now names the depot's last hub, its home, and the watchers of both. Each hub now says among its facts whom it watches.
The first try only worked out the ring that `deploy` would plan, and added any hub that reported another as silent. The simulator broke that at once: its hubs are added one by one,
so they fit no such ring, and a hub that is killed is never reported as silent. The planned ring is still asked as well, since facts take some seconds to arrive.

| For a check | Outcome |
|---|---|
| Every hub in turn | It needs no knowledge of the ring. But for log that is truly lost, 40 hubs would each take a 4 kB parcel out of spare budget: by arithmetic, minutes for each. Not built |
| Every hub at once | The same bytes in one burst, which the traffic limit does not allow for. Not built |
| The root remembers each question | Nobody on the way keeps anything, and a new leader would have to |
| **The parcel lists the hubs that have failed** | Chosen. The root picks the next holder, and tells it whether it is the last. One other hub ends the list, for the archive and for former guests |

A numbered turn would be smaller than a list, but a hub that went down meanwhile would shift the numbers, and a holder would be skipped.
Each hub gets the whole parcel, and the depot merges their answers. To send on only what was left would let equal messages without times pair with the same twin at two hubs.

The values are asked of all holders at once, since rows wait for them and there is no second try.

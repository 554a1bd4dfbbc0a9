# A frame's second hearing counted when it was sent again to a new disk

**Found by** an outside test of gateways and clients.

**How it showed.** It had been answered as a duplicate. After a lost disk it was accepted.

**Cause.** Hearings were only in the file `frames`, which no hub copies.

**Fix.** The time that a second hearing is given is logged as a request's is, under a hash of that hearing.

A disk that was lost between the two hearings still counted both, until [stamps in the log](../stamps-in-the-log.md).

**Cost.** About 40 bytes of uplink for each reading of a second hearing, and a sync. A new disk takes an old frame only once it has fetched its keys.

**Test.** `a_frames_repeat_counts_once_though_it_is_sent_again_to_a_new_disk`.

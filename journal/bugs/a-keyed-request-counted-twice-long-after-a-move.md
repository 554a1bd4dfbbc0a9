# A keyed request counted twice long after a move

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** A van's gateway sent a request again at its new depot, over ten minutes after the move.

**Cause.** The old depot was asked about keys only for ten minutes from the move. A gateway may be out of reach for longer.

**Fix.** The ten minutes run from the sensor's first reading at the new depot. To ask for good would count nothing keyed while the old depot is dead.

**Cost.** Those first ten minutes wait for the old depot, however late they come.

**Tests.** `a_request_counts_once_though_it_comes_again_an_hour_after_a_move`

# Restored roots did not await a node whose serial number ended like a revoked one

**Found by** an outside test of restores.

**How it showed.** A depot's coverage moved back unasked. With 1,500 depots and 30 revocations, one network in two has such a depot.

**Cause.** The roots knew only the last 16 bits of each node's serial number.

**Fix.** Hubs send all of it. The short one stands only for a node that has not been heard since 0.4.0.

**Cost.** Up to 7 bytes more for each node that a hub names.

**Test.** `a_node_is_awaited_though_its_serial_number_ends_like_one_that_is_revoked`.

# A depot that had joined never followed its hub to a new address

**Found by** an outside test of the operator's tools.

**How it showed.** A hub of `hubs.csv` was moved as the guide says. An older depot followed it. One that had joined since it was listed dialled only the old address, and was stale for good.

**Cause.** `join` writes the fleet's address into the depot's settings, and an address that a depot is started with outranks the fleet's. That is meant for a proxy's.

**Fix.** A depot notes when the fleet names the very address that it was started with. From then on that hub follows the fleet, as a learned one does, until the depot is given another address.

To have `join` mark its addresses would have mended no depot that has joined already. To dial both always would go round a proxy that an operator has chosen.

**Cost.** An address or two in the depot's note. A depot that is rehomed to a hub which has moved since it joined has never heard the two agree, and still needs its `--hub` changed.

**Test.** `an_address_that_was_given_follows_the_fleet_once_it_has_been_the_fleets`.

# A home hub that answered and hung up kept its depots from every fallback

**How it showed.** A depot dialled its hubs through proxies. Its home hub died, and the depot restarted. It stayed stale for as long as that hub was
down, though its fallback was well. A home that fails every handshake is the same to a depot, and so is an outage of 10 s in place of the restart.

**Cause.** After an outage of its own link, a depot gives its home a head start as soon as a dial reaches it, and drops its other dials. A proxy
takes every connection. Home is dialled again before that head start is over, so it never ended.

**Fix.** A hub whose last handshake was broken off gets no head start, until one has been completed.

**Test.** `a_depot_with_no_hub_finds_a_fallback_though_its_home_answers_and_hangs_up`.

**Cost.** A depot whose whole link is cut at a proxy now dials its fallbacks meanwhile, and may shake hands with one as well as with home when it is back.

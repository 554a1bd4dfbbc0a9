# Revoking a parent

**Problem.** Only parents checked revocations. A thief with a revoked root's key and address could still direct hubs, and one with a
hub's could still hand depots tokens. `thieves.rs` does both, and both tests fail with the check taken out.

**Getting the list to depots.** Hubs already had it.

| Option | Cost |
|---|---|
| In every welcome | The whole list at every reconnection, on a cellular link |
| A signed list from the authority | The authority's key would be needed for each revocation, and it is kept offline |
| **In the charter** | Nothing until it changes, and it is on disk already. A revocation then costs what a new `view` token does |

The price of no signature is that a stolen hub can give its depots a false list. Each list replaces the last, so new certificates for
the honest hubs mend that without a visit to any depot. [SECURITY.md](../SECURITY.md) says so.

**Where to check.** Refusing in the TLS handshake is the obvious place, and wrong here. The hub would see a failed dial, count 60 bytes for
it, and try again every 15 s, so a revoked root that was left running would cost bytes that the governor knows nothing of. Instead the
handshake ends and is counted, and then the link carries nothing. A hub keeps it idle, which is free, and ends it if that root speaks. A
depot ends it at once, since it needs another hub. None of these costs was measured: the idle link is what the test checks.

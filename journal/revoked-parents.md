# Revoking a parent

**Status.** It stands. [Bugs since](bugs/by-decision.md#revoked-parents).

**Problem.** Only parents checked revocations. A thief with a revoked root's key and address could still direct hubs,
and one with a hub's key could still hand tokens to depots.

**Choice.** Children check too. The list of revoked certificates reaches a depot in its configuration, unsigned. A child
finishes the TLS handshake with a revoked parent, and then lets the link carry nothing.

**What decided it.** The list costs nothing on a cellular link until it changes. None of the costs here was measured.
Two tests play the two thieves, and both fail with the check taken out.

## Getting the list to depots

Hubs already had it.

| Option | Cost |
|---|---|
| In every welcome | The whole list at every reconnection, on a cellular link |
| A signed list from the authority | The authority's key would be needed for each revocation, and it is kept offline |
| **In the configuration** | Nothing until it changes, and it is on disk already. A revocation then costs what a new `view` token does |

The price of no signature is that a stolen hub can give its depots a false list. Each list replaces the last, so new
certificates for the honest hubs fix that without a visit to any depot. Depots now [ask a root](bugs/stolen-hub-forges-revocations.md), which needs no operator.

## Where to check

Refusing in the TLS handshake is the obvious way, and it was wrong here. The hub would see a failed dial, count 60 bytes
for it, and try again every 15 s. A revoked root that was left running would then cost bytes that the traffic limit knew
nothing of. Instead the handshake finishes and is counted. A hub keeps the link idle, which is free, and ends it if that
root speaks. A depot ends it at once, since it needs another hub.

# Connection caps that strangers cannot turn against us

**Status.** It stands.

**Problem.** Every port needs a cap on connections, or memory has no bound. But the usual cap, a semaphore in front of
`accept`, is itself a way to attack: whoever opens that many connections and says nothing owns the port.

**Choice.** At the cap, a node drops the oldest unauthenticated connection from the busiest address.

**What decided it.** This came from reasoning, and not from an incident or a measurement. Each other option hurts honest
clients.

| Option | Why not |
|---|---|
| Refuse at the cap, with a short timeout | The stranger reconnects. A timeout short enough to help also drops depots on slow links. |
| A cap for each address | Depots behind one carrier's NAT share an address, and so does everything on loopback. |
| Drop the oldest connection | The oldest is the gateway or the page's stream that has been there all day. |
| **Drop one that has not authenticated, from the busiest address, oldest first** | Chosen. |

One module does this for API ports and link ports alike. An API connection counts as authenticated once a handler has
checked its token and the request has succeeded. Having an `Authorization` header is not enough, or any token sent to
`/-/healthy` would protect a connection.

## Do the tests notice a missing check?

We disabled 18 checks and limits at once: role, name, signer and expiry, proof of the key, a node's own name, revocation
at hub and root, wire version, absurd values, message floods, the rank of authenticated clients, both greeting timeouts,
head size, backlog, links for each certificate, the 2.5 s timeout, and turn-taking. Then we ran
`cargo nextest run -E 'test(/^(intruders|tls|links|http)::/)'`. Of 33 tests, 22 failed, among them the one written for
each of those checks. Doing it in one go is weaker than doing it one at a time, since a test might have failed for
another's reason.

`a_depot_with_anothers_disk_cannot_speak_for_it` passed, and has no check to remove: no message carries a name.

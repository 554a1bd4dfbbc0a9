# Joining and renewal

**Status.** It stands. [Bugs since](bugs/by-decision.md#joining-and-renewal).

**Problem.** A depot took about twelve manual steps to enrol, and its private key was made elsewhere and copied in. Renewal
meant copying 1,543 files a year to machines that may be behind NAT, and a fleet that was set up in one day expired in one.

**Choice.** The roots sign with an issuer. A node makes a short connection of its own to the port that it always dials, and
its hub relays the request on credit. An invitation is a signing key, not a password.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who signs? | An issuer on every root | The authority on the roots could not stay offline. A signer outside the roots is one more service to keep up, and could not see revocations. |
| How does a peer know the issuer? | It is sent in the handshake, except by a hub to a root | Putting it in every `ca.pem` needs a visit to each depot, and fails for one that was off. The roots have it anyway, so ingress does not grow. |
| On the link, or beside it? | Beside it, chosen by ALPN | A message on the link cannot serve a node with no certificate or an expired one, so there would have been two mechanisms. |
| How does a hub reach the root? | In its link's messages | A connection for each request costs a 1,250-byte handshake that the budget never sees. Only an expired hub, which has no link, does that. |
| What proves an invitation? | Its signature of the name and the new key | A bearer secret would let the relaying hub take the name. A MAC would put the secret in every backup. |
| How is a retry told from a second machine? | The serial is a hash of the invitation and the key | Recording a random serial needs a second read after the commit. |
| How does the root learn releases? | A depot lists its own in its TLS hello, and hubs send changes in batches | In reports it would cost bytes in every recovery. A connection of its own would cost each depot a handshake at every start. |
| When does the alarm clear? | When the new certificate is seen in a handshake | Clearing it at signing would hide a depot that cannot write its folder. |

**What it costs.** A stolen root now holds a key that can make certificates, and only a new authority ends that. An expired key
can renew until it is revoked, because the alternative is a visit to every depot that was off for long. Issuers that could be
revoked one by one would need the roots to remember every node's key, and were left out.

**Wrong guesses.**
- A root that signs its own renewal by its own clock looked harmless. With a clock five years fast it would have outlived the rule by
  which [such a node judges its peers](wrong-clock-at-boot.md), and locked them all out. So a root renews only after a read
  barrier, or asks another root, and a certificate's file takes the root's time.
- Requests first went up only with spare budget, but for three renewals in 20 s. Under chaos at 1.4% there was none to spare for
  minutes: hubs with certificates of a minute expired in the queue behind their depots, the list of releases stood still, and no
  depot could have joined. Now everything is paced at 160 bytes/s a hub when there is none, and a hub's own renewal goes first.

**Measured.** The system tests renew certificates of a minute through restarts of every kind of node, and none expires. That is
with three depots. With 75 depots under two hubs, certificates of a minute need about 320 bytes/s beside the reports, which does not
fit. In 180 s of chaos the limit held (1.47% at worst) and no answer was wrong, but many depots expired and were stale, one for 245 s.
Sending only a depot's name, with the roots remembering its key, would cure that. At the usual 825 days it is not needed.

# What a connection costs

**Status.** It stands.

**Problem.** Handshakes count towards the 2% limit, which leaves a hub 28,800 bytes a minute. When the leading root
died, all 40 hubs dialled at once, and some dialled twice. Depots pay for a handshake each time that a cellular link
drops.

**Choice.** We use TLS with Ed25519 certificates and nothing optional. Only depots [resume](#depots-resume-after-all). Links end with a TCP
reset.

**What decided it.** The dialling side sends 938 bytes, against 1,310 with the libraries' defaults. A reset costs it 52
bytes, against 232 for an orderly close.

## Measurements

We made one connection over loopback with an MTU of 1,500, in a network namespace of its own, and sent one byte each way
after the handshake. Two nftables counters gave the IP bytes. That harness was thrown away. The part that lasts is the
test `tls::a_handshake_stays_small`, which counts payload through a relay (547 bytes up, 517 down).

| Handshake | Dialler sends | Listener sends |
|---|---|---|
| Defaults of rustls (with ring) and rcgen: P-256, host names, tickets | 1,310 in 7 packets | 1,419 in 6 |
| The same, resumed from a ticket | 865 in 7 | 811 in 6 |
| **Ours:** Ed25519, no extensions, one cipher and group, no server name, no tickets | **938 in 7** | **808 in 5** |

**Tickets do not pay.** A resumed handshake with the defaults is only 73 bytes below our full one, for the dialler. A
ticket is also useless in the two cases that matter, a restarted hub and a new leader, because the other end has never
seen it. And a resumed session skips the check of the certificate's expiry. We did not measure resumption with our
trimmed settings; it would save somewhat more.

| Ending the link | Dialler sends | Listener sends |
|---|---|---|
| `close_notify` and FIN, both ways | 232 in 4 packets | 128 in 2 |
| **A reset** | **52 in 1** | **0** |

So links end with a reset, unless the last message still has to leave or [the process has
crashed](replaced/recovery.md). TLS sends `close_notify` so that truncation can be detected, but the protocol must
survive losing any tail of a stream anyway.

**Two options were not taken.** Raw public keys would drop most of the two certificates, but every hub would need every
depot's key before it could admit it. A post-quantum key share (X25519MLKEM768) is 1,216 bytes by its specification,
more than all that the dialler now sends.

**A wrong guess.** We thought that asking rustls for `ring` alone gave us one provider. The HTTP client's `rustls`
feature quietly turned on a second one, and the first code to rely on the default provider, this very measurement,
panicked.

## Depots resume after all

A [quiet depot](quiet-depots.md) may lose its link every hour, to a hub that is still running, and pays for both directions. So a hub gives each link one ticket, which
makes a first handshake 155 bytes larger. A resumed one has about 650 bytes of payload, against 1,060 with no tickets. That saves 0.3 MB a month, and more where an issuer's certificate is sent too.

Both ends check the first handshake's certificates again, so a ticket outlasts no expiry, and a change to any file in `--tls` voids them all. Tickets are kept in the hub's memory.
Sealed ones would hold the depot's certificate, and so be as large as what they replace.

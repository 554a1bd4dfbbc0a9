# The roots sign what goes down

**Status.** It stands. [Bugs since](bugs/by-decision.md#roots-sign-what-goes-down).

**The problem.** A depot took its hub's word for its config, the time and operators' orders. So [any one hub's key](bugs/hub-forges-what-goes-down.md) gave every linked depot's API, and harm that outlasted its revocation.
Signatures are 64 bytes, where a heartbeat takes about five, and all that reaches the roots must stay within 2% of the readings.

## Who signs

Whichever root sends a message signs it, with the key of its certificate, as it does the catalog's history. The replicated state only says what is to be signed, so it stays the same at every root.
Every depot has the authority's certificate already, so an upgraded network needs no enrolment. One key for the whole group would save a certificate on each link, but could not be revoked with a root.

State machines are given a `Notary`. The simulator's is a keyed hash of the same length, since each seed makes thousands of signatures.

## What a config is named by

| Option | Cost to a root, for each depot that a change touches | Verdict |
|---|---|---|
| Sign the digest | Nothing | It is a sum of 64-bit xxh3 hashes, so a hub can give a false config the same one |
| SHA-256 of the compiled config | About 1 ms, to compile it. A root keeps only outlines | Applying 300 queries to 1,500 depots would take 450 s, with hubs' heartbeats waiting behind it |
| A sum of SHA-256s, kept up as the digest is | Little | Sums of 256 bits fall to a generalised birthday search, and a safe one takes 2 kB for each term |
| SHA-256 worked out from the outline | One pass over its measures, and 16 bytes of memory for each of its forms | **Chosen.** A property test holds it equal to the compiled layout's, through any edits |

## Which is the later of two

A warrant counts the changes of the catalog, the tokens and the revocations. Restore ids are random, so between two of those the roots' time decides. Both can honestly go back: disks are rolled back, and
clocks are accepted. Rules for those cases would each be a guess, so there is one way out of every doubt. The depot draws a number, and the question goes through the replicated log. What comes back is the present.

The length of the catalog's history was to be the count. But a change is sent to hubs before it is recorded there. The state's version would have had every welcome rewrite the depot's note.

An empty depot has nothing to compare with. Its process id is random and already goes up with its request, so a place's warrant names that, and a first start takes no extra round trip.

## The time

| Option | Verdict |
|---|---|
| Sign each heartbeat | 16 bytes/s more on every cellular link. It bounds the time from above only to the 11 s between a root's heartbeats, and not at all from below |
| A signed answer to a nonce at every link | A storm of 1,500 depots would wait for another round trip, just when credit is short |
| Believe a hub near a time that it cannot move, and ask otherwise | **Chosen.** That is the depot's clock at its start, and then the last answer. With true clocks nothing is ever sent |

So a hub can put a true clock 2 s ahead, and no more however often it tries. It can make the time seem 30 s earlier, as any slow link can, and a true clock takes no notice of that.
It can confirm a clock that was wrong at boot, if it knows the error. That depot is then as wrong as if it were cut off.

## What it costs

| | Before | After |
|---|---|---|
| Ingress in a calm network | | The same |
| A place or a member's revision | | About 70 bytes more going down, which is 1.3 bytes of acknowledgements going up |
| A welcome | | 70 bytes more, and the root's certificate once on each link: 220 bytes, or about 500 once the issuer has renewed it |
| A depot whose clock is over 2 s slow or 30 s fast, at each start or step | | One more round trip to the roots, and about 15 bytes of ingress beside its packet |
| A depot with an unset clock, at a hub that has lost its roots | Took that hub's time | Answers 503 until a root is reached |

Only the certificates' sizes were measured. The other bytes are counted from the fields, and ingress has not been benchmarked again.
On a loaded machine `openssl speed ed25519` takes 46 µs to sign and 117 µs to check. A root signs once for each depot that a change touches, and a depot checks two or three signatures at a welcome.
In `perf` over 12 simulated seeds, hashing and signing had about 1.5% of the samples, going by the functions' names.

A warrant first had its config's hash, 32 bytes that a depot can work out. With those, two cases that run a hub at the edge of its budget failed. So the hash is signed, and not sent.
The difference was a few acknowledgements, so `a_busy_hub_is_hardly_slowed_even_when_leaders_change` has little room in its first minute.

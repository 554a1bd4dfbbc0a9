# What a thief can still do, though the roots sign what goes down

These were weighed beside [that change](../roots-sign-what-goes-down.md), by reading. Nothing was built for them, and each stays a known issue.

**A hub draws away the depots that stand by there.** It can now only delay them. A warrant could name the hub that a depot was placed at, but a hub can also tell the roots that the depot has asked for it, and get a true one.
So depots would have to sign each request, and the roots know no depot's key until they are sent its certificate. That is about 400 bytes where a request takes about six: 600 kB for 1,500 depots, just when a storm needs the budget.
*To try:* have the roots keep each depot's key, and demand a signature only while that depot is current at another hub, so that a storm pays nothing.

**A hub uses up the traffic limit.** [No code can stop the bytes arriving](what-a-thief-can-still-do.md#no-fix-is-possible).

**A hub speaks for its own depots to the roots.** Depots [now sign](hub-forges-a-note-or-an-excuse.md) notes, but not the readings that they pass on. A hub's answer for a depot that is away can never be signed.

**A huge backlog stalls the roots.** Its rows must appear with its cursor, or an answer would count what it does not cover. *To try:* enter them piece by piece in a hidden copy of each ledger, and switch in one step.

**The issuer outlasts its root.** With an issuer for each root, revoking a root that is merely lost would shut out a third of the depots that have renewed. They could not renew elsewhere, since a thief's made-up certificates
look just like theirs. *To try:* record every serial and key that the issuer signs in the catalog's history, and admit no other of its certificates once any root has been revoked. Renewals before that record began would need the authority.

**A `send` token fills a disk.** Any bound on the readings that count refuses a true logger's upload at some size, or lets the thief's readings use up the allowance, so that true ones are refused just as on a full disk.
Only a bound for each token keeps the two apart. That needs a field in a token, and so a new format for the catalog's history.

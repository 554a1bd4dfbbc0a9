# A depot's or hub's key planted records that counted after its revocation

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator an image of a depot logs a reading that reaches only a hub. It counted once the real depot was back, and turned away the true reading of that time.
A hub could do the same with no depot's key, by answering a fetch with a log of its own making.

**Cause.** A copy did not say whose key wrote each record, and an honest lost disk leaves just the same.

**Fix.** [Depots sign what hubs keep](../signed-copies.md), which has the costs. What no key of that depot has signed is neither kept nor believed.
A stray under a revoked key may be a lost machine's true last reading, so it is pending as `suspect`, until an operator or a gateway settles it.

**What an ordinary pending reading could not do.** It is judged again as soon as nothing holds it, and it rejects another value for its time. The first would count the planted reading, and the second
would still turn away the true one. So suspect readings are a set of their own in the index, and keep their doubt through a rebase.

**What is left.** The log after a restored cursor is taken back under a revoked key too. It has usually counted, and a lost machine's weeks would not fit among the pending readings.

**Tests.** `hostile/planted.rs`. The old expected failure revoked nothing, and such a reading must count: `one_that_an_earlier_key_left_counts_if_that_is_not_revoked`.

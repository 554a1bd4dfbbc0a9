# A late all clear silenced a siren's webhook

**Found by** an outside test of sirens.

**How it showed.** The site's network dropped packets for 15 s. The depot gave up on posting an empty list, and later posted a warm unit. The empty list landed 27 s after it was sent, and the siren stayed silent.

**Cause.** A socket that is closed goes on sending what it holds. The depot sent the newer state once more, 5 s later, and forgot even that if a try failed in between.

**Fix.** After any request that was sent and got no answer, the state is repeated every 5 s for 20 minutes. That is longer than Linux goes on sending.

**Not taken.** Resetting the connection. That stops the kernel, but not a proxy that has the request already.

**Tests.** `the_state_is_repeated_while_a_request_that_was_given_up_may_yet_land`.

**Cost.** Up to 240 more posts after such a fault. The siren can still be wrong for 5 s.

# `reset_at` showed only the last of two losses

**Found by** the outside check of 0.4.0, which then excused it.

**How it showed.** A depot lost its disk twice between two reports. Gateways that sent again what followed `reset_at` left out what the first disk had lost.

**Cause.** A cursor had the greatest of its log's resets, and a rebase carried over only the greatest.

**Fix.** A cursor takes the first reset that is news to it, and keeps that through a catch-up. A hub says in its welcome if it has yet to tell the root of one, since it would merge the next report over it.

To keep the first for ever was rejected: a loss a year later would raise no alarm. So was going by the hub's `confirmed`, which trails by up to 11 s and would hide a loss that followed one that had been shown.

**Cost.** A flag in the welcome.

**Tests.** `reset_at_is_before_the_first_loss_of_two_in_one_outage` and `a_loss_that_follows_one_that_was_shown_moves_it_on`.

# An `acknowledge` token could fill the roots' memory, and flush the audit log

**How it showed.** Acknowledging the same 1,000 excursions again and again grew a root by gigabytes a minute, and pushed out every
earlier entry.

**Cause.** The audit log was bounded by its number of entries alone, and all tokens shared them.

**Fix.** Acknowledgements have 32 MB of their own, in which the tokens that hold the most give way. Each root also lets such a
token add 16 MB a day, which bounds the copies of its notes in snapshots. A root commits one acknowledgement at a time, so they
cannot crowd a revocation out of the leader's queue.

**Tests.** `a_flood_of_acknowledgements_takes_bounded_room_and_pushes_out_only_its_own`,
`a_token_that_has_used_its_allowance_waits_and_others_do_not`.

**Cost.** A token that acknowledges over about 100,000 excursions in a day gets 429. Each new entry takes one pass over the audit
log.

# A `view` token could stop a root from answering

**How it showed.** After 100 searches of 15,000 words, whose client had hung up, a root gave no answers for minutes.

**Cause.** Each word was tested against each sensor, on the threads that answers need, and all the searches had already started.

**Fix.** A search has at most 16 words. Viewers' passes over the fleet, the rules and the excursions run two at a time, and one at
a time for each token. One whose client has gone, or whose token has been revoked, is never started. Reading one query no longer
holds the state's lock while its warnings are worked out.

**Tests.** `a_flood_from_one_token_delays_no_other_and_ends_with_its_revocation`,
`absurd_requests_are_refused_and_the_root_carries_on`.

**Cost.** Screens that share a token take turns at searches and lists of excursions.

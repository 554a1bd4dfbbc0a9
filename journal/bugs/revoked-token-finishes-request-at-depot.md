# A revoked token finished its request at a depot

**Found by** an outside test of tokens, in release 0.4.0.

**How it showed.** A batch and a note were begun, their tokens were revoked, and the depot heard. Both were then completed, and counted.

**Cause.** The token was judged only when the head of the request came.

**Fix.** It is judged again once the body has come, on every route that writes. An export of the log judges it before each piece.

**Test.** `a_token_that_a_depot_hears_is_revoked_cannot_finish_what_it_has_begun`.

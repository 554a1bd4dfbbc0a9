# Under `up` the reader held the first administrator's token

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** The one process that customers reach could do anything. Once the first token was revoked, as the guide advises, every customer got 503.

**Cause.** `up` had no other token to give it.

**Fix.** `up` asks the roots for a `view` token, keeps it as `reader.token`, and makes another at a start if the roots no longer take that. To make it at the founding would have left out every network that exists.

The first try made it once all nodes were ready. That changed the depots' configs in the midst of their adoption, and one with a week of log then owed that week. So it is made before the depots start.

**Test.** `the_reader_has_a_token_of_its_own_that_only_views`.

**Cost.** One more token, and a row of the audit log.

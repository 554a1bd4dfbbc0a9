# A request with a key counted again after a lost disk

**Found by** an outside test of gateways.

**How it showed.** One line without a time was sent, the depot's disk was replaced, and the line was sent again under the same key. Two readings counted.

**Cause.** Keys were in a file that no hub copies.

**Fix.** They are [records of the log](../keys-in-the-log.md). A key that first came with timed readings now gets 422 with another body too. So does the second of two different bodies that race under one key, which both used to pass the check.

**Cost.** About 40 bytes of uplink for each request with a key, and a second sync for those with times too. On a new disk, readings without times under an unknown key get 503 until a day of log is back.

**Tests.** `a_request_with_a_key_counts_once_after_a_lost_disk`, `a_key_goes_with_its_readings_when_they_are_offered_to_another_log`, `a_key_is_refused_with_another_body_though_either_has_times`, and the simulator's `keyed_requests`.

# A request with a key counts again where its key is out of reach

It is [open](../../docs/known-issues/lost-or-doubled/a-request-with-a-key-counts-again-where-its-key-is-out-of-reach.md), and that file says how it shows. Who found it was not recorded. It has been listed since f982ae62.

**Cause.** A key is only in the log of the depot that took it. A depot that cannot reach that log goes on logging, since refusing would blind its siren. [The decision](../keys-in-the-log.md#what-is-left) says what a fix needs. None was built.

**Test.** `known_issue_a_request_with_a_key_counts_again_at_the_depot_that_its_sensor_has_moved_to`.

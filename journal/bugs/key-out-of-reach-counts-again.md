# A request with a key counts again where its key is out of reach

It was fixed by [stamps in the log](../stamps-in-the-log.md), but for [a limit](../../docs/known-issues/limits.md#gateways-and-brokers). Who found it was not recorded.

**Cause.** A key is only in the log of the depot that took it. A depot that cannot reach that log goes on logging, since refusing would blind its siren. [The decision](../keys-in-the-log.md#what-is-left) says what a fix needs. None was built.

**Test.** `known_issue_a_request_with_a_key_counts_again_at_the_depot_that_its_sensor_has_moved_to`.

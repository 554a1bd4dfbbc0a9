# A restore moved coverage back, with nobody having asked for that

**Found by** a review of the promises against the first specification, which allows it nowhere.

**How it showed.** After any restore, `covered_to` was the backup's, and settled windows were open again, for as long as a depot was away.

**Cause.** It was by design. Only a migration from a folder waited for depots.

**Fix.** A restore [uses the same wait](../restores-wait.md). One case is left, which the simulator's new judge found at once. That was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.
The hubs know that lost cursor, but waiting for it would mean no answers for as long as the log was ahead.

**Tests.** `answers_alone_wait_for_a_depot_that_is_away_until_an_operator_lets_its_coverage_go_back`, and `judge_coverage` in every seed.

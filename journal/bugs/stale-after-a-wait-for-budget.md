# Stale depots, and a minute over the limit, in four seeds

Seeds are those of 57f7cebb. The plans are in [`short_budgets.rs`](../../crates/sim/src/cases/short_budgets.rs).

| Seed | Cause | Cure |
|---|---|---|
| 797, 94 bytes over the limit | Hubs refilled their dial buckets whenever they had last heard that under 80% was in use. Five handshakes came in 4 s | The root repays each handshake, once the minute has room |
| 797 and 767 | A welcome waited up to 40 s for budget, and its depot then waited out a hole. The hub was named for only 10 s | It stays named while that welcome is under way, for up to 30 s |
| 1758 | With a beat of 3 s, a report that missed the gathering waited for the next, since there was no spare budget | That condition is gone |
| 261 | A depot was parked at its old hub while it waited out a hole at the new one, so its adoption was refused | The adoption follows it to its new cohort |
| 102688 | A hub that was down waited 11 s for its new link to be made active | It is tried there at once |
| `throttled` named a dead hub | Any long wait for credit was taken to hide any depot's request | The waiting hub names its requests, in an aside of 8 bytes |

**Two plans are weaker than their seeds.** Those for 797 and 767 also pass on the old code, so they show the situation and not the bug.
`a_handshake_is_repaid_only_once_the_minute_has_room_for_it` holds the first cure. The second has no test that fails without it.

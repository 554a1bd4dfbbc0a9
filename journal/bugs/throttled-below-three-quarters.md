# Depots were stale under `throttled` while the limit was not in use

**How it showed.** After a restore and other failures, the independent check saw stale depots while ingress had reached only 71 to 74% of the limit. In a harsh run
with four hubs, 85 depots were stale 30 s after a restore, with ingress as low as 13%. `throttled` also named dead hubs whose depots were simply off.

| Cause | Fix |
|---|---|
| The state's clock stands still while there is no leader. So a burst from before an outage counted for a minute after it | Each heartbeat gives the budget's clock, and a hub that finds it behind says how long ago it heard the last. [What was spent before then grows older](../../crates/root/src/state/budget/standstills.rs). No wall clock is trusted |
| Under restored roots each hub dropped its new links and dialled again, as a new run. That emptied the budget, and its own dial bucket | It keeps the link, and asks on it for an empty cohort. A second hello does not end a link that has only just been made active |
| Reports were spaced up to a minute apart once the *count* was at 80%. That includes credit that was written off, dials that are assumed, and the minute before a restore | Those are kept apart as in doubt. Until the rest is at 80%, reports are at most 4 s apart |
| Credit stopped at a count of 87% | Until then a hub that would have to wait also borrows half of its reserve for dials, and keeps its bucket that much emptier. So the limit holds as before |
| A large message waited for an eighth of its hub's minute to be free, and every other hub waited behind it | It goes in smaller parts, and routine reports overtake it if they are light |
| Restored roots took all credit as spent | Each hub's word of what it had left comes off the minute that they inherit |
| A backlog waited while the count was at 65%, though under half the limit had been sent | It goes on while under 56% is certain, and the count is under 80% |
| Any stale depot with no hub was taken to be waiting for budget | One that has been gone for 30 s is not, unless it has asked, or a hub has been unable to speak for 4 s |

**Tests.** `what_was_sent_before_the_roots_were_down_does_not_hold_up_reports_afterwards`, `a_busy_network_is_current_soon_after_each_of_three_restores`,
`a_backlog_does_not_wait_for_bytes_that_may_never_have_been_sent`
and `throttled_does_not_name_a_dead_hub_whose_depot_is_off`. [Rations](../rations.md) have since replaced the rules for spacing and overtaking.

**Cost.** About two bytes in each heartbeat, which go down and are no ingress, and six going up after an outage. Two new messages, and new fields in the budget. A hub that has borrowed
dials more slowly if it loses its root within the minute, and replaces no standby link. Ingress can reach 92% of the limit where it stopped at 87%.

**Left.** A hub that the root cannot hear may be dead, or may be spending its credit, its dial bucket and that bucket's rate, which are up to 29% of its share. The limit must
hold in the second case, and the others must be let send 75% in the first. The root cannot tell them apart, so both cannot hold once most hubs are so. A slower rate of dials would
mend that, but a hub with an empty bucket would then wait over 30 s for a handshake. Under a limit below 2%, one handshake is up to 14% of a hub's minute, and the same happens sooner.

**The other way round,** the simulator found depots that were stale with no hub named (seeds 77100554, 77106380, 88215240 and 88215249). A request for a reset had waited up to 18 s for budget,
and then the 12 s that keep out a passing copy, but a hub was named for only 10 s. It is now named until that wait is over. That costs nothing, and the test is
`a_depot_whose_reset_began_late_for_want_of_budget_is_not_stale_with_no_hub_named`.

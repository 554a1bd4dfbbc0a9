# One paused hub stopped the whole network

**How it showed.** A hub was paused while a very large report was waiting for credit. Three minutes later every depot was stale, those
of the healthy hub too, and ingress was 1% of the limit.

**Cause.** The root went on granting the rest of what that hub had asked for, until it held the whole budget. Credit does not expire,
and a hub that lacks credit was never judged silent.

**Fix.** A large message is granted in parts of at most a quarter of the minute, each once the last has come
([`budget.rs`](../../crates/root/src/state/budget.rs)). A hub that owes a part is judged silent like any other
([`credit.rs`](../../crates/protocol/src/credit.rs)). Its link is then closed, so that its credit is written off and expires.

**Test.** `a_hub_that_stops_in_the_middle_of_a_large_message_holds_little_and_can_be_judged_silent`.

**Cost.** A round trip for each quarter of a minute's budget in one message, and two more numbers in each hub's account.

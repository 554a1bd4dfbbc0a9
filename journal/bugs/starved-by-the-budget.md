# Three kinds of work starved while there was no budget to spare

**Found by.** A reading of every use of spare budget.

**How it showed.** Each was then shown by a test.

| What starved | Why |
|---|---|
| A backlog at a hub that was always throttled | Its piece a minute had to follow a report and find credit in hand. Such a hub has none after a report |
| A large message | The surplus went to the smallest first, and smaller ones kept coming |
| Word that a depot is held, and so its alarm | It went only with budget to spare |

**Cause.** No rule said that waiting work is ever sent.

**Fix.** After a minute with none to spare, a hub asks for credit for a small piece, at an eighth of its share. A hub that has waited 10 s and sent nothing goes ahead of all others.
Word of held depots goes every 20 s.

The least share first began at once. It then came on top of a burst that was still in the minute, and `a_long_catch_up_waits_for_spare_budget_from_its_start` had another depot stale.

**Tests.** `a_backlog_arrives_though_its_hub_is_always_throttled`, `a_large_message_is_served_in_its_turn_though_smaller_ones_keep_coming` and `the_roots_hear_of_a_held_depot_though_there_is_never_budget_to_spare`.
[A new judge](../../crates/sim/src/starvation.rs) holds every world to a stated time. No fixed time can hold: a report has every entry up to its cursors, and in an overload one took over two minutes to send.

**Cost.** A throttled hub with a backlog reports up to an eighth less often.

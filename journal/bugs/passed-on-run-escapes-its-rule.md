# A run that a move held up escaped its rule

**Found by** an outside test of moves.

**How it showed.** A sensor was moved while its depot was cut off, and had an excursion there. The rule's `for` was then made longer. Once the readings had been passed on, nothing was listed.

**Cause.** A rule ends at a place in each depot's log, and the new depot logged those readings past that place. The same held for readings that were pending as `moved_here`, and for a deleted rule.

**Fix.** For a sensor that came before the rule ended, the new depot still reports the ended rule's events that are dated before its end. The roots list such a run unless some version of the rule has it.
They forget no ended rule while a depot has yet to release a sensor, or has had a move and has pending readings.

**Not taken.** Having the old depot judge what it passes on, which lists a run at both depots if the new rule finds it too. Ending the rule at the new depot only once the old is back, which keeps a deleted rule paging for all its sensors.

**Test.** `a_run_that_a_move_holds_up_is_listed_once_though_its_rule_has_ended_since`. The simulator checks that each such excursion begins at a true reading in its rule's time. It does not yet demand them in drawn worlds.

**Cost.** A byte for each excursion. A moved sensor with a slow clock can page under an ended rule. A depot that is retired and away keeps no rule for another, so what it passes on after a second edit is judged only by the rules that are left.

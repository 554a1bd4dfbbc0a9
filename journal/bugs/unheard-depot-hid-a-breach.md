# A depot that had never reported let an alarm hide its row's next breach

**How it showed.** A tester added a depot to the fleet and did not install it. One fridge of its row paged and recovered, and a second then read 25 and paged nobody. So it was if the query was edited while a depot was away.

**Cause.** Such a row has no `covered_to`. It could raise an alarm, but was never taken to be [inside its limit](breach-under-an-alarm-that-cannot-clear.md).

**Fix.** It is judged on the depots that have reported, for that too. It still clears nothing.

**Test.** `a_depot_that_has_never_reported_does_not_let_an_alarm_hide_the_next_breach`.

**Cost.** If a query is edited while the warm fridge's own depot is away, that breach pages once more when the depot is back.

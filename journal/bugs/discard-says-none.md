# `pending discard` could give up readings and say "0 discarded"

**Found by** `a_retired_depots_pending_readings_can_be_listed_while_it_runs_and_given_up_once_it_is_gone`, which failed once in four runs under load.

**Cause,** by the code. The root read how many it would write off before it committed the order. If the depot was let go in between, the order wrote them off, and the reply had the earlier figure.

**Fix.** The order's own outcome has the number, so there is no second read.

**Test.** That one. No test forces the race.

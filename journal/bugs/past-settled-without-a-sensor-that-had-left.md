# A new query's past settled without a sensor that had left

**Found by** a record of clients' requests.

**How it showed.** A sensor had been relabelled during an earlier outage. A query with a `from` showed those windows as settled with 10 readings for 20, until the depot had filled them in.

**Cause.** That of [the owed windows](owed-windows-settled-without-a-sensor-that-had-left.md), with no debt. Likewise a depot that had joined after a window was not waited for, though it might have imported that time before the query came.

**Fix.** [One function](../done-with-a-window.md) goes by the row's coverage, which is null. A depot that had reported before the query came is waited for in all of its past.

**Cost.** Such a depot that is offline keeps a new query's older windows unsettled.

**Test.** `so_do_the_windows_of_a_new_querys_past`.

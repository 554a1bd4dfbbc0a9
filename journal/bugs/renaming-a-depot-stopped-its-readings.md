# Renaming a depot stopped its readings

**Found by** an outside pilot.

**How it showed.** A store's name was replaced in both files. `fleet apply` retired the depot and added one with no machine, with no warning. In 90 s, 244 readings were lost.

**Cause.** A depot's name is its identity, and nothing said so.

**Fix.** `fleet apply` refuses to move sensors from a depot that it retires to one that it adds, and gives the safe order. Each retirement has a warning.

**Cost.** Replacing a depot takes two changes. The API is as it was.

**Tests.** `sensors_may_leave_a_retired_depot_only_for_one_that_was_there_before`

# An alarm on a distinct count or a computed sum waits for its window's end

It is open, and no fix has been tried.

**Found by** an outside test of alarms, on real processes.

**How it showed.** With `every = "1d"`, those three were past their limits for over a minute with no alarm. `count(*)` and `sum(elapsed)` raised at once.

**Cause,** by the code. `Query::row_fold` calls every figure but the first part a mean, and a computed sum is a plain sum. More readings could undo either, so `is_final` is false. [Plain `sum(elapsed)`](elapsed-alarm-waits-for-its-window.md) had the same fault.

**Test.** `known_issue_a_distinct_count_or_a_computed_sum_raises_nothing_until_its_window_ends`.

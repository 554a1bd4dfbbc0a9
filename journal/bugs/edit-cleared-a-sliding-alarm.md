# Editing a sliding query cleared its alarm

**How it showed.** A tester changed the bound of a query with `every = "1d"` and `over = "7d"`. Its alarm cleared within 10 s, with the fridge still warm.

**Cause.** An edited query starts with the next window. Until then a sliding one has a row with no windows in it, which is current and zero, and that looked well.

**Fix.** A sliding row looks well only once its query's first window has ended, as a tumbling one does.

**Test.** `an_edited_sliding_query_clears_no_alarm_before_its_first_window_has_ended`.

**Cost.** After an edit, an alarm may stand for up to twice `every` though all is well.

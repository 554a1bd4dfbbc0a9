# Depots that were called home one after another kept the first ones stale

**How it showed.** The simulator found it, with seed 755. Two depots had left their fallback for their home, which failed to adopt them three times in a row, and they went stale.

**Cause.** Depots that come from one hub are adopted together, and all are refused if one's cursor has moved. That can happen once to each, by a report that was on its way. But one more depot joined each try. The first of those had been called home while the first try was under way.

**Fix.** No depot is called home while one of the same hub's is on its way there. One that is overdue is still called, since it cannot wait, and can still cost the others a try.

**Test.** `depots_that_are_called_home_one_after_another_do_not_keep_the_first_from_being_adopted`.

**Cost.** The others go home a few seconds later, and are current meanwhile.

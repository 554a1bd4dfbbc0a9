# An alarm above 1 and below 5 was saved

**Found by** an outside test of the page, in release 0.4.0. It needs no fault.

**How it showed.** Someone who means "between 1 and 5 is well" types the limits the wrong way round. Every value breaches one, and the alarm never clears.

**Cause.** Each limit was checked alone.

**Fix.** It is refused [as a slip](period-in-capitals-is-read-as-months.md), at a founding and before a change. Equal limits are allowed, since they ask for one exact value.

**Test.** `an_alarm_that_every_value_breaches_is_a_slip`.

**Cost.** None.

Release 0.4.0 did give a warning, which a stored query still gets. Two tests demanded that it was saved with one. They now demand the refusal, and that another query's warning is shown.

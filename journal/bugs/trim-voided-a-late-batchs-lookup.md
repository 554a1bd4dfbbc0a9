# A trim threw away a late batch's look-up

**Found by** reading, on a lead from an outside test: a late batch that spans a month takes 16 s to look up.

**How it would have shown.** That look-up runs beside the depot's thread. If the log was trimmed meanwhile, as it is at every segment once a depot has reached its retention, the depot made all those searches again on its own thread, and took no reading for as long.

**Cause.** A look-up held only while every place meant the same segment.

**Fix.** A reader counts what trims have dropped. A look-up outlasts those, but for the answers that were in the dropped segments.

**What is left.** A client that hangs up loses its look-up, so one with a timeout that is shorter never gets through. It must send less at once.

**Cost.** None.

**Test.** `a_lookup_outlasts_a_trim_and_tells_of_nothing_that_has_gone`.

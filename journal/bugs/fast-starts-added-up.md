# Starts that were each under 25 hours fast added up, though a root was in reach

**Found by** [a second reading](../runs/the-harsh-run-traced.md#a-second-reading-of-three-judges) of the limit on fast starts. Three starts, 20, 40 and 60 hours fast, took a log 60 hours ahead.

**Cause.** A depot waited for a root only if its clock was over 25 hours ahead of its log. It had heard that the log was ahead itself, and forgot that at each start.

**Fix.** The note says so, from when the log is found over 10 minutes ahead. Every start then waits for a root, which overrules a clock that is over 25 hours fast.
To save the roots' time instead would have written the note of every depot again and again, or made each wait after an ordinary power cut.

**Test.** `starts_that_are_each_under_a_day_ahead_do_not_add_up_with_a_root_in_reach`. The judge's own test now puts the old note back, and so still shows the old failure.

**Cost.** One write of the note, and 2.5 s at each start while the log is ahead.

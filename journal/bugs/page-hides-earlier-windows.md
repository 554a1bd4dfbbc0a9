# The page gave no hint of earlier windows

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** A daily query from six days back showed three days, on an axis of hours.

**Cause.** The stream has only the newest three. The axis had dates only if its ticks were 12 hours apart.

**Fix.** The table says when the answer began, and where the rest is. An axis of more than a day has dates.

**Test.** `an_answer_says_that_it_has_windows_before_those_on_show`.

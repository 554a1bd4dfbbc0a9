# A second spell kept an excursion explained, once both starts had left the log

**Found by** the simulator, in seed 603535.

**How it showed.** An excursion's spell ended, and it stayed explained for all of `at_most`, which is an hour. It paged nobody meanwhile.

**Cause.** A spell whose start has been trimmed may have explained anything, so its end is told as a limit. The depot took the greatest such limit among all of a unit's sensors.
Another sensor's spell was still going on, so the limit did not move. That one had begun after the excursion, which the log no longer showed.

**Fix.** Each such spell's end is told by itself.

**Not taken.** Telling only of the one that ends first. Its end may have been told while the log was whole, and have rightly changed nothing. The end of the true one would then never be told.

**Tests.** `a_second_spell_does_not_prolong_an_explanation_once_both_starts_have_left_the_log`, and that seed.

**Cost.** If it is the other spell that ends first, the excursion pages though it is explained. That takes two sensors of one unit in spells at once, and a log that has neither start.

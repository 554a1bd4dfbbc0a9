# A report blamed a gap on other days' rejections

**Found by** an outside test of the archive's commands.

**How it showed.** One upload had a bad sample on its first day and on its tenth. The report on the fifth counted both, and gave them as the cause of a gap.

**Cause.** A depot added up a minute's rejections in one note, with only their first and last time. The report took all between for rejected. It also gave a gap only one cause, so a rejection hid that the rest was not archived.

**Fix.** A depot keeps up to 16 spells for a sensor and reason, and joins the nearest beyond that. The report trusts only a note's two ends: otherwise it says "may" and "up to", which is all that the notes of 0.4.0 allow. A gap has every cause that bears on it.

**Cost.** Scattered rejections take up to 16 records for one. A note still has at most 500.

**Test.** `a_gap_is_blamed_on_rejections_only_if_one_is_known_to_be_of_its_time`, and `rejections_that_are_far_apart_are_noted_apart_in_bounded_room`.

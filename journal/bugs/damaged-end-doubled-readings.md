# Damage at the end of the log left readings in two segments

**How it showed.** A tester destroyed the last 50 bytes of a depot's open segment and of its mirror. `log dump` then printed 55 rows for 28 readings. Roots that were restored from a backup older than
the depot's saved totals counted 45. Release 0.2.0 does the same.

**The cause.** Recovery looks for the batches after the damage. If there were none, it took those before it instead. The saved totals then seemed to be past the damage, so every batch since them was copied
to a new segment. The old segment got a gap that ended before it began, and so kept them too.

**The fix.** The batches before the damage are never taken for those after it, and a new segment starts from the totals only if they are past all that stays in the old one. Otherwise the end is cut off,
and listed as such.

A log that is like this already is left as it is. A scan reads a segment with a gap only as far as the next segment's checkpoint, so each reading is given once.

**Tests.** `damage_at_the_end_of_the_last_segment_leaves_each_reading_in_one_place` and `readings_that_an_earlier_recovery_left_in_two_segments_are_read_once`.

**Cost.** A scan reads one more head for each segment with a gap.

**What is left.** Totals that have counted such readings twice already are not put right by the upgrade: `known_issue_totals_that_the_last_release_doubled_stay_so_after_an_upgrade`. The roots keep each window's total over all
depots, and nothing says which of a depot's reports were made from the doubled log. So nobody can work out what to take away. Restoring the same backup again has every depot report those windows afresh.

# Damage that begins at a covered seal hides a loss

**How it showed.** A tester let a depot be idle and covered, cut it off, and sent it four readings. The end of its segment and mirror was then destroyed, from a covered seal on. 11 of 15 readings counted,
with nothing in `lost` and no `reset_at`. Only `damaged` was raised.

**Cause,** by reading. The cursor's mark is intact, so there is no reset. The welcome seals at the cursor, which ends the open cut just before it, and a gap behind the cursor is not listed.

**Still open, and not yet tried.**

**Test.** `known_issue_damage_to_both_copies_of_a_logs_end_from_a_covered_seal_on_hides_a_loss`.

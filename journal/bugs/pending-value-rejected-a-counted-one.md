# A value that was only pending had a counted one rejected

**Found by** the check from outside, with `--seed 9101 --seconds 120`.

**How it showed.** A reading had counted at a sensor's old depot. Another value for its time was pending at the new one. The first was sent there again, and was rejected as a conflict.

**Cause.** Intake took a pending value for the first, though it was pending just because an earlier one might have counted out of sight.

**Fix.** While a move or a hole leaves that open, each different value is kept as pending. If none has counted, the one that was kept first stands. They get log times of their own, which is what tells them apart in a `Resolved`.

**Cost.** Such a conflict is shown later, by `rejecting`, and not in the receipt.

**Test.** `a_value_that_is_pending_rejects_none_that_may_have_counted_and_the_first_still_stands`.

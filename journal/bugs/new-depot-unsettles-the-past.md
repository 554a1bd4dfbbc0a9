# Adding a depot unsettles the windows from before it

**Found by** an outside test of fleet changes.

**How it showed.** A depot was added before its machine was installed. None of the windows that had settled still was, against "it stays so".

**Cause.** `View::row` in `root/src/read/answers.rs` went by a group's present depots in every window. `departed` spares the windows after a depot's sensors left, and nothing spared those before they came.

**Fix.** `View::newcomers` leaves a depot out of a row's coverage if its first sensor there came after the window had ended, until it is covered past that end. So it also serves for a depot that is cut off when it gains such a sensor. What it later logs for the window amends it, as any late reading does. The simulator's judge of coverage has the same rule, and still demands the exact `covered_to`.

**Cost.** For each row that is not covered past its window, one pass over the depots whose sensors in it have changed.

**Test.** `adding_a_depot_leaves_the_windows_from_before_it_settled`.

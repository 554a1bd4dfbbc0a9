# Adding a depot unsettles the windows from before it

It is [open](../../docs/known-issues/stuck-or-late/adding-a-depot-unsettles-the-windows-from-before-it.md), and no fix has been tried.

**Found by** an outside test of fleet changes.

**How it showed.** A depot was added before its machine was installed. None of the windows that had settled still was, against "it stays so".

**Cause.** `View::row` in `root/src/read/answers.rs` goes by a group's present depots in every window. `departed` spares the windows after a depot's sensors left, and nothing spares those before they came.

**Fix to try.** Leave a depot that has never reported out of the windows that ended before it was added. What it later logs for them amends them, as any late reading does. The simulator's judge of coverage must learn the same.

**Test.** `known_issue_adding_a_depot_unsettles_the_windows_from_before_it`.

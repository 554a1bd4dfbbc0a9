# Edits of queries and rules that cannot undo a colleague's

**Status.** It stands. [Bugs since](bugs/by-decision.md#conditional-edits).

**Problem.** Two people opened one query on the page. The first changed its SQL, and the second only its alarm. The second's `PUT` carried the
whole text, so the old SQL came back with no message. For a windowed query that is a new answer, with no past.

**What names a revision.**

| Option | For | Against |
|---|---|---|
| The query's `id` | It exists | It stays the same when only the alarm or the wording changes, which is half of the reported case |
| The catalog's version | It exists | Any edit of any of 300 queries, or of the fleet, refuses every other. A restore gives a number a second meaning |
| A counter in each query and rule | Tells A, B, A from A | A new stored field, to migrate. A restore reuses its numbers too |
| **A hash of the text** | Nothing is stored, and it means the same at every root and after a restore | Cannot tell A, B, A from A. No text is lost in that case |

**Where it is checked.** A check in the handler would race with another root's. The first plan was a field in four kinds of command. That proved
needless. Every change is already tried on a copy of the state, and is committed with that catalog's version; the state machine refuses it as
overtaken if the version has moved, and the root then tries again from the start. So the condition is judged on the copy, and the replicated state
guarantees that the copy is still current. It rests on every change of text raising the version, which the tests cover for an alarm and a unit.

`of_edits_that_race_through_three_roots_none_is_lost` has three editors raise one limit by one, four times each, through three roots.

**A repeat succeeds.** After a lost reply the revision has moved, through the sender's own change. Refusing would tell them that a colleague had
interfered, so a `PUT` of the text that is there is always accepted.

**On the page,** a draft keeps only the fields that were changed, and the text that they were changed from. After a 412 it puts them on top of the
colleague's text, names what that changed, and waits for a second Save. Merging different fields without asking was rejected: a limit that was chosen
for a maximum is wrong for the minimum that has replaced it.

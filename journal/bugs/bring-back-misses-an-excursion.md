# A depot that is retired in an outage and brought back can miss an excursion

Both ways are open, and both break promise 7. The readings count. A tester found them, and neither is new.

## A run that began before the outage

**How it showed.** A run's first reading was covered, and the depot was cut off. The run was confirmed and ended in the outage. The depot was then retired and brought back, and all its readings counted,
but the excursion was never listed. Without the retirement it is.

**Why it is a bug.** A retirement does cut a run, but this one was over by then, and the disk holds all of it.

**Cause,** by reading. A depot is brought back by a reset at its last cursor, as if it had lost its disk. Runs start afresh above that floor, so the covered reading is no part of the run.

**What was tried.** No fix was built. The depot would have to carry runs across the floor where the disk is the one that was covered, and the roots would have to join them to any that they had cut
at the retirement, under the same ids. Every reset goes through that code, and a mistake there lists an excursion twice. Nothing shows that it cannot be done.

**Tests.** `known_issue_a_run_that_began_before_an_outage_is_not_listed_if_its_depot_is_retired_and_brought_back`, and `a_run_that_begins_before_an_outage_and_ends_in_it_is_listed` without the retirement.

## A period's run, after damage and a restart

**How it showed.** Two runs at sensors with a `period` outlasted their rule's `for` at a depot that was cut off. Damage took the end of its log. It was retired, heard of that, restarted and was brought back.
Neither was listed. Without the damage or the restart, both are.

**Cause.** A depot [seals its log when it hears of its retirement](quiet-depot-backdates-a-fleet-change.md), which dates the end of its fleet. A write would end an open cut, so after damage the seal is made only
in memory, and the note that `retire` saves has no date. After a restart the fleet ends at the last write, before the period had confirmed anything.

**What was tried.** No fix was built. Three were weighed:

- Writing the seal would end the cut before the cursor has been looked for, which is what the open cut is there to prevent.
- Sealing at the return would let a period confirm a run over the time of the retirement. That was a bug before.
- Keeping the date in the note should work, but changes the note's format.

**Tests.** `known_issue_a_period_confirms_no_run_at_a_damaged_depot_that_restarts_while_it_is_retired`, and
`a_period_confirms_a_run_though_the_depot_hears_of_its_retirement_after_damage_to_the_end_of_its_log` without the restart.

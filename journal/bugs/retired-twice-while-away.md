# A depot that was retired twice while it was away did not archive its last readings

**How it showed.** In the simulator, in a review of the fixes for resets: 1 of 1,500 plans. A depot was off while it was retired, brought back and retired again. When it returned it told the archive
that its last covered readings were lost, and `unarchived` said so, though its disk had them all.

**Cause.** Bringing a depot back resets it. A depot works out how much of what came before a reset is on its own disk from the root's record of its eras, which comes with a welcome.
A retired one gets no welcome, and so took all of that for another disk's.

**Fix.** The request to drain carries that record if nothing has been covered since the reset. The depot works out what it holds, for the archive alone, and saves none of that.

**Test.** `a_depot_that_is_retired_twice_while_it_is_away_archives_its_last_readings`.

**Cost.** A field in both `Drain` messages.

# A loss was listed for a reading that a branch gave back

**How it showed.** Seed 1014. Damage cuts a log, and the readings after it are logged again from a branch. More damage takes one of those. The branch is offered again and gives it back, at its own log time.
At the next welcome the whole cut was listed as lost all the same, and the reading was pushed a millisecond later.

**Fix.** A cut is listed less the log times at which a branch has given readings back. At first any reading would do, but a slow clock can date new ones there. So that this is sound, a reading that has lost its own log time is never given one inside a cut.
We did not treat all between two such readings as safe, though that would list fewer ranges: a branch can come from another disk, and then says nothing of what this one had there.

**The same kind, found by reading.** The log in memory offered old branches again after a cut, but the one on disk did not, so there the reading was really lost. Now both do.
An open cut ends at the next reading, so it must first reach past whatever those branches give back.

**Test.** `a_reading_that_a_branch_gives_back_keeps_its_log_time_and_is_not_listed_as_lost`.

Seeds 100130, 100451 and 102211 were the same bug. Seed 102761 left a loss unlisted, but only in the log in memory: a cut that joined a gap took the gap away, and did not begin where the line then ended, as a cut on disk does.

Seed 464 showed nothing for a loss. A clone was covered past the original's damage, and the original then took the clone's cursor for one of its own that the damage had hidden. It now shows a reset if it had
logged other readings by that cursor's time. If it had logged none, nothing on it can tell the two apart, and only the alarm for its damaged file stands.

# A backup does not bring back readings that were damaged between a reset and its report

Still open.

**How it showed.** A tester found it. A depot came back from behind a spare with six uncovered readings. Its link failed just after the reset, and damage took three. The other three counted at once, thanks to
[a second reset](damage-after-a-settlement.md). A backup then brought back only one of the three. Without that reset all six were listed as lost, and the backup brought back all six.

**Cause,** by reading. The damaged disk lists the loss at the log time to which its settlement has moved the gap. The backup works that settlement out again, but without the gap, so it cannot tell which of its readings
the range stands for. It revives nothing under a settlement that it has only inferred, since a wrong guess would count a reading twice.

**What we considered.** Undoing the second reset would lose the sound readings whenever there is no backup, which is worse. A range could carry the log times that it had before it was moved, which changes the wire
and the snapshot. Or the era's tally could show which readings did not count, but a settlement never looks under the time that it shares with an inferred one. Neither has been built.

**Test.** `known_issue_a_backup_does_not_bring_back_readings_that_were_damaged_between_a_reset_and_its_report`.

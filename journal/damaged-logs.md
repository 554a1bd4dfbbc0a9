# A log with damaged or trimmed readings

**Status.** It stands, as amended by [rebases](rebase.md). [Bugs since](bugs/by-decision.md#damaged-logs).

**Problem.** At each welcome a depot recomputes its values from its log. With one flipped bit in a covered segment, that
failed at every attempt: the depot acknowledged readings and never reported again. The same happened when restored roots
named a cursor that it had trimmed. Tests from outside found both, since the simulator neither damaged logs nor restored roots.

**Choice.** Repair what a checksum can locate. Turn anything else into a gap, and treat the trimmed start of the log as one
too. The evaluator refuses any work that needs a gap, and a refusal leads to the reset that [lost disks](replaced/lost-disks.md)
already had. Totals that are saved once a minute make that reset rare. Gaps that were never covered travel in the cursor.

**What decided it.** The options were weighed by argument, and the result was tested. Of 1,000 random flips in five kinds of
file, none lost a reading. The first 4,000 seeds with these faults made 1,556 injuries and 575 restores, and gave no wrong value.

## Damage to readings that open windows rest on

The root holds intervals, and needs the depot's exact values to move it or to settle a window.

| Option | Outcome |
|---|---|
| Reset at any damage | Simple, but one bad bit would restart `latest` and leave the day's windows unsettled. Kept as the last resort. |
| A second copy of recent segments | It doubles the writes to a flash card, and does nothing for logs that exist already. |
| Locate the damage with the CRC | Chosen. It needs no new bytes, and is the only way to tell a flipped bit in the last frame from a torn write. It undoes one byte a frame at most. |
| Save the evaluator at a confirmed cursor | Chosen. One small file a minute, and a restart no longer reads the open day again. It does not help with damage to the last minute. |

## Who decides that readings are lost

A depot cannot, because a report that it made before the damage may still reach the root and count them. So the ranges
are part of the cursor, and whichever cursor the root accepts settles the matter. A cursor holds four, and the depot does
not pass a fifth until the root has confirmed the first. They share a flag on the wire with the floor, so they cost
nothing while they do not change.

A range that has left the cursor still matters, since `previous` and a rule's look back must skip over it. At first the depot
doubted every gap that was older than its four ranges, and started afresh when it needed one. It now keeps the earlier ranges in its
note. Sending the root's whole list with each welcome would have cost bytes at every move, for a case that almost no depot meets.
The note also keeps the floor from before a reset that left the disk in place, so that a restart does not stop the archive getting what was covered.

## Wrong guesses

- Keeping batches of one log time in one segment looked harmless. It let a segment be left with a failed write still in
  it, which the test that fails every disk operation in turn caught.
- A restore was expected to trouble only trimmed logs. In 8 of those 4,000 seeds a depot's refused copy took the original's place,
  since restored roots forget which is which. A copy now stays away from restored roots for an hour.
- In 10 more, a depot that needed a reset waited for an absent depot from the same hub. That is the known limit of a disk
  that is lost together with its hub, and it remains. Resetting the absent depot too would end the wait, but could drop its late readings.
- A change of layout was thought to need nothing from the log for measures that it kept. It looked up each sensor's `previous` again, so
  any new rule reset a depot whose last covered batch was damaged. This and the doubted gaps caused 390 resets in a million seeds.
- Saved totals were taken to fit a cursor if its floor and last lost range matched. Roots that start anew can leave out an earlier range, and
  one seed in a million settled a window at 32 where the truth was 31. Counting on from the totals must now give the cursor's number of readings.

## A trim inside a lost range

A reading after a lost range finds its `previous` before that range, so a trim must not end inside one. That was checked for the time up to which
readings had expired, but not for the earlier time up to which they were archived, nor for a full disk's parts. A new rule then could not read
back, and an intact depot was reset. Every trim is now checked.

**Since then** a gap is fetched and causes no reset, and recovery [no longer renumbers](rebasing-a-log.md).

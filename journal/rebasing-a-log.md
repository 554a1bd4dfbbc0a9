# A log that can change its line

**Status.** It stands.

**Problem.** The log was a row of numbered segments that grew at one end and was trimmed at the other. [A depot in doubt](records.md) must now cut it back, jump to a checkpoint from a hub, put fetched
records into the middle, and lose nothing if the power fails at any step. Recovery also renumbered the batches after damage in the last segment, so one mark could name two prefixes, and hubs key their copies by mark.

## Which files are on the line

These were weighed by argument. Only the last was built.

| Option | Against |
|---|---|
| A manifest, replaced by one rename | One more file whose damage loses everything, and a copy of a live folder would hold a manifest of another moment than its segments |
| Trace marks through every head at a start | 16,000 reads for 400 days, where there are four. And a segment before a gap cannot show that it is on the line |
| **Names.** Numbers join, a marker excuses each that is absent, and pieces sort between numbers by their counts | More kinds of name |

Gaps are then not stored at all: they are where two neighbours' marks differ, and only the heads beside an absent number or a piece are read. Damage became "take the file away, and put back its good start as a piece".
The made-up heads, the joining of gaps in one head and the renumbering went.

## One switch

Leaving segments one at a time from the end would be safe, since every step is an older log. But a hole's checkpoint is only a stand-in until its `Break` follows. After a crash between the two, a later fill would make the log
fit its cursor with no last readings. So leaving, jumping and appending are one call. New files are staged, a list of renames appears by one rename, and anyone who finds the list carries it out. That part needs no room.

If a rename fails after the switch, the call still succeeds, and reads and writes fail until it is finished. Returning an error would let the depot append, with its old boot, to a line that had changed under it.

## Fills start from a checkpoint

I first designed fills with no checkpoint, going backward. They would do for duplicates, but each sensor's first `previous` is unknown and the facts cannot be rewound, so there would be two kinds of gap, one for intake and one for the evaluator.
Hubs keep checkpoints instead, and what is fetched is ordinary log.

## Offering a branch again

A reading that is offered and found to be a duplicate is on the line, so it is in the next branch if that part is left too. The exception is one that was known only from a checkpoint, inside a gap. So branches are offered again exactly when a rebase leaves a gap
behind. Doing so at every rebase would cost two clones that take turns the square of their readings.

Offering appends batch by batch, to keep log times, and a day would be 86,400 syncs. Those appends share one. That breaks the rule that tells a torn frame from a damaged one, so a marker first says from where holes are to be expected.

## The mirror stays

With a copy at the hubs, the mirror and the segments' copies looked needless: 170 lines, and every byte written twice. But hubs have nothing of an outage, which is when a depot matters, and without an archive they have only a week.
Without the mirror one bad sector loses acknowledged readings that today it does not. What the hubs did make needless is keeping up to 17 mirrors until the totals have passed them. There is one now.

## Remnants went

A remnant kept a dead sensor's last day beside the log, so that a disk that was short of room could be trimmed past it. Making one needed room, which was a known issue. Such a disk is now simply trimmed, and a later query that needs that day
fetches it. The price: with no archive nobody has it, so that query costs the depot one break.

## What the tests found

`rebases.rs` runs random appends, forks, jumps, holes, fills, trims, lost files and restarts on both logs, against the whole line. It then fails and crashes each disk operation of each rebase and fill. The crashes found nothing. The random histories found five faults:

- A first rebase on an empty disk made segment 0, which is taken to start the log, so its gap was not seen.
- A line that was cut just at the end of a gap stretched the piece before that gap over it.
- A backup that was copied over the folder put a piece of a line that had been left back on this one. The marker now has the count that was kept.
- Two lines can part inside one millisecond. `shared_with` called that millisecond shared, and the other line's further batch would never have been fetched. I saw this one while reading the trace of another.
- Batches that were said to follow a time inside a gap were appended at the gap's start, under new marks. That is now refused.

Real processes found two more, which the simulator's small batches and exact damage had hidden:

- A gap whose last batch was larger than one piece of a fetch was never filled. The first piece ended at the gap's own last mark, which passed for the place where the two logs meet.
- Damage to the end of a segment and its mirror always listed a loss, even if a hub gave everything back, since nothing said how far the log had got. `length` now has the last record's log time, which is exact while the machine has not rebooted.

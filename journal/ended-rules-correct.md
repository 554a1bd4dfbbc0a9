# An ended rule goes on correcting what it listed

**It was undone,** and is kept whole as commit 701871fe. It mended nine scripts, and passed the simulator's quick cases and 200 seeds. But the slow sweeps had not been run, and once they were:

- Both `depot_clocks::rules_may_change_*` failed. With a log that is ahead, a run that had ended before a new rule began was listed twice. Neither was traced.
- Seeds 432, 972, 1183, 1462, 1500, 1837 and 1952 of the first 2,000 misstated an excursion, and so did 2967. Its judge was also stricter, so some may be older bugs.

A run that is listed twice pages twice, and nobody had tried to break the change. Begin again from those two sweeps. What follows describes that commit.

**The problem.** Once a rule was edited or deleted, only the version in force saw late readings, and it guessed what they meant for the earlier one's excursions. It told of runs that were too short for itself, let its own
spells shorten old explanations, and corrected nothing if the condition differed. Outside tests found eight ways for that to lose a part of a thaw, keep a false figure, page twice or page nobody. None needed a fault.

**Why the simulator missed them.** Its judge passed an ended version's excursion if that had not changed. It now judges those exactly, over every reading that is dated before the rule's end.
[The judge of late against on time](../crates/sim/src/cases/on_time_or_late.rs) also edits a rule in the middle of each backlog.

## The options

| Option | For | Against |
|---|---|---|
| More guesses by the new version | No layout grows | It cannot know a run under another condition, and a deleted rule has no successor. Each guess so far had made the next bug |
| Judge every reading by the rule of its own time, as with [labels](labels-of-its-own-time.md) | The list would not depend on when readings came | A deleted rule would list and page for new runs, months later. An operator deletes a rule to stop that |
| **The old version corrects its own, and lists nothing new** | Depots evaluated it already, and dropped its events | Each kept version costs its depots a test for each reading, and a second restatement for a late one from its time |

## How it works

- The roots keep an ended version in the layouts of the depots where it has excursions: for 90 days, and the last 100. Both figures are guesses. The oldest go first, so no change is refused.
- A depot reports its restatements, and its spells from before its end. A reading after that end cuts the run, so no later value gets into an old excursion. The end is where the log heard of it, since a layout has no place for the roots' time.
- The roots take a run only if it overlaps one that is listed. We first meant to lower each proof to `IfListed`, but a thin part of a split would then page at once.
- Corrections go before the new version's events of the same log time. That then finds its run listed already. The other way round, it would trim the old excursion first, and the old version's short parts would overlap nothing.
- The rest of a backlog may come in order, and end a run that the edit has cut. Such readings get a `Backdated` record, as after a relabel.
- A correction beside a gap of the log is owed like any other recheck.
- A rule may end while its depot still looks back for it. What it lists and what it only corrects are then restated apart.
- If a log has leapt ahead, all that is read until the clock catches up is dated before the end, and so may end a run that the edit had cut.

A withdrawn excursion does not come back under an ended rule, unless a part of a split holds it. The version in force lists that run, if it is one by its own terms.

## A move in mid-backlog

This is still open, and was only weighed. The rest of the backlog counts at the new depot, so the old stay's readings do make the long run. Cold readings cause no event, so the roots learn nothing from the new depot.
The old depot does see each of those readings, when it is asked whether it has them. It could log them for its rules alone. But every search by a reading's own time would then need two answers, one for windows and one for runs.

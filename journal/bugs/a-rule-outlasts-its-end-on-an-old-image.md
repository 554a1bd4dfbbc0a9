# A rule outlasts its end on an old image

Seed 8102937 failed with "a rule outlasts its end". It shrinks to an outage of 84 minutes, in which a rule is deleted, and an old image that is put back five seconds after the outage ends.

| At | What happens |
|---|---|
| 27 s | The rule is deleted. The depot is cut off before it hears |
| 5069 s | It links, and logs that it has heard. Its first step reaches 201 s, with `ending` set, and the roots take that |
| 5074 s | An image from 12 s replaces its disk. It has the old config, and logs four readings |
| 5076 s | It fetches the log up to 201 s, offers those four, and logs that it has heard. The rule ends there |

The judge demanded that no reading be under a rule if it was logged after the depot had first been covered past that rule's end. That holds for one disk, which must have heard before it could report.
The record of that hearing was past the cursor, and went with the disk.

| Option | Why not |
|---|---|
| The cursor carries the log time of the hearing, and a later disk ends the rule there | Log times of two disks do not compare. A clone with a fast clock would lose runs from before the rule's end, and nobody would be paged |
| A rebase logs the hearing ahead of what it offers | The same, whatever the clocks: a clone's readings may be from before the end |
| End the rule at the start of a process, if that is younger than the rule's end | It is exact for readings of the running process, as these four were. One restart before the link takes that away. It also needs a rebase of a log that fits its cursor, and rests on the roots' time not having stepped. All that would spare one page for a rule that has just been deleted |

So the product is as it was, and as [the guide](../../docs/excursions.md) describes it: a rule holds until the depot hears of its end. It is a [limit](../../docs/known-issues/limits.md), which errs towards paging.
The judge now dates the overrun by the disk that speaks. Each disk still gets only what it logged before it was first covered.

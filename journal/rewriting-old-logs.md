# Rewriting a log that an earlier release had reset

**Status.** It stands.

**Problem.** Up to 0.3.0, a log kept readings that did not count, and its note said which. Now a log is just what counted.

| Option | Why not |
|---|---|
| Keep the old filters in the depot | Hubs and the archive read logs too, and would need them for ever |
| Start such a depot empty | No hub of 0.3.0 has a copy to fetch |
| Leave out what did not count | That renumbers records, and the depot cannot know which cursor the root has |

**Choice** ([`rewriting.rs`](../crates/migrate/src/depot/rewriting.rs)). The log is written again beside the old, and takes its place in one switch. Each reset becomes a hole and a break. A reading that did not count
leaves a void, and is offered to intake, which keeps it as pending if the hole may hold it. A new mark is a function of the old mark and its floor, so roots and depots convert apart and agree.
Marks after a reset had to change, since a new disk had counted from 0 again.

**Tests.** The real 0.3.0 wiped, imaged, damaged and retired nine depots. Their folders are upgraded and sent every reading again, and converted with a kill at every write.

**Left.** It needs room for a second copy of the log. A log that was never harmed is not rewritten.

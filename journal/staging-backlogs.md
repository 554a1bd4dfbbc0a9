# One depot's backlog is staged at the root

**Status.** It stands, as amended by [small backlogs](small-backlogs.md). [Bugs since](bugs/by-decision.md#staging-backlogs).

**Problem.** A batch has one log time, so all of its entries must count with one cursor. At 523ac1b that made it one report. One
request with 240,000 old readings stalled its hub for minutes. Its depots then moved, the culprit with them, and stalled the next.

**Choice.** The hub holds such a report back, and goes on speaking for the depot at its old cursor. It sends the entries in pieces,
out of spare budget, and the root keeps them aside. A flag on an ordinary report then publishes them with their cursor.

**What decided it.** It is the only option in which other depots' reports are untouched, and no answer can show half a batch.

| Option | Why not |
|---|---|
| Give the pieces log times of their own | The contract gives a batch one `logged_at`, and the client already has it. |
| Enter pieces at once, and hold the rows that they touch | A hold for each of a million rows, and a move would have to take them out again. |
| Interleave the large report's bytes with later reports | Reports are coded against the one before, and applied in order. |
| Drop old windows at the depot | Only the root knows what it has forgotten. The hub drops those, on the root's word. |

A piece is itself a report with nothing else in it, so it inherits generations, sequence numbers and acknowledgements, and a sync
tells the hub how many the root has. A backlog is named by a digest of its content, so that a change of queries, which makes the
depot start again, loses nothing that was staged. A move to another hub does.

**A wrong guess.** We first meant to stage every large step. The steps of an ordinary catch-up then no longer merge across a hub's
38 depots, and a region that returns after a day would cost many times as much. Only readings that are old for their cursor, or a
step four times the usual size, are staged.

**Another.** Pieces first had 1,000 entries each. Regular history takes under a bit an entry, so they were mostly headers and round
trips, and 30 days took over two minutes with the limit unused. They are now sized by what the last one cost.
That alone was not enough: a piece that had grown on regular counts went on into irregular sums, and kept a lone hub's other depots 48 s
behind. So a piece must also fit when its values are written as plain differences.

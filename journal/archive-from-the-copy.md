# Hubs archive from their own copy

**Status.** It stands. [Bugs since](bugs/by-decision.md#archive-from-the-copy).

**Problem.** Once reports carry their records, a depot that also sends each minute as a piece pays for every reading twice. And a piece
could come only from the depot, so a lost disk took its last minute out of the archive although that had counted.

**Choice.** The hub drives. Once a minute it reads what the root has confirmed from its copy, tracing back from the cursor's mark, and
stores it. The depot only answers when it is asked, and echoes `archived_to` in its cursor as before, so the root did not change.

## Who knows what counts

The copy is the raw log. Around a reset that is not what counts: some readings are under a floor, some count at a later log time, and after a
restore the log's sensor numbers are not the root's. All of that is worked out on the depot.

| Option | Why not |
|---|---|
| Teach hubs floors and settlements | A second copy of the most delicate code, which rebases are about to delete |
| The depot vouches for each minute | A depot that has died cannot, and that is when the copy matters |
| The hub compares the records' count with the cursor's `readings` | It has no cursor at a round time, or from before a move. And equal counts prove nothing once readings are logged again |
| **A legend with each opening** | Chosen. It says up to which log time the log and what counts may differ, and gives the fleet's versions and any other numbering |

The hub adds what the cursor shows: the floor, and each lost range. For those times, and for what its disk lacks, it asks. The depot's answer has marks
too if it turns out to be just the log. A depot whose marks are *short*, after damage to its last segment, has used some twice, and is always asked.
When rebases replace resets, `differs_to` and `depot/archive/counted.rs` go, and the ask can be the copy's own.

## Asking, or waiting

The copy fetches what it lacks by itself. To ask at once would send a whole outage twice. To wait always would break promise 8 behind two days of
seeding on a slow link. So the archive waits for as long as the copy is fetching from where the archive stands, and otherwise for 5 s.

## What a hub remembers

Only how far it has stored, in memory. It must not carry that past a loss that the root has not heard of: the depot may have restarted before it
said so, or the next disk may have those readings. So at an opening it goes back to the cursor's `archived_to`, unless all since then is whole.

A log that has stopped is archived to its end a minute later, and at once if the depot is reset. That also repeats up to a minute at each move,
which is the price of not having to tell a move from a death. The depot rounds what it echoes, since the root guesses round times and any other costs
it about 10 bytes for each depot of a storm.

`unarchived` used to be raised by the new disk's first report, for all that only the old disk had. That would now nearly always be false, so it waits
for the hub to say that it had to do without. The alarm for the lost disk itself is as prompt as before.

## What it gained

With `bench calm --cellular --hubs 1 --seconds 180`, a depot's steady uplink was 106.0 B/s with an archive and 102.5 without. The archive had cost
11.2 B/s, and now costs 3.5. That is one run of each, of a development build on a busy machine. It was at worst 64 s behind, and 71 s in a minute of chaos.

## What the simulator corrected

- A depot holds `archived_to` back while it owes the archive readings, but the hub asked only at the next round minute. The legend now says so.
- Each lost range was a piece of its own, and each waited 5 s for a copy that would never fill it. Six ranges and a few moves broke promise 8.
  Doubts in one stretch are now one ask, the hub waits only for what the copy means to fetch, and the depot echoes a supplied piece's exact end.
- We left the millisecond of a reset out of `unarchived`, since nothing counts there. It is how the alarm knows that a depot which was brought back has lost its disk.

## Left for rebases

[Fetching](fetching.md#the-archive) tells what became of this.

A hub knows which of a lost disk's records had counted only from its memory. If it restarts first, or that minute is only at a watcher, the archive lists it
as lost although a copy has it. Nothing gives a piece its `totals` yet, and only tests call `Archive::tail`.

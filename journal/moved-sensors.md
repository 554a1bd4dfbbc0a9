# Moving a sensor between depots

**Status.** It stands. [Bugs since](bugs/by-decision.md#moved-sensors).

**Problem.** A reading is its sensor's name and its time, but a depot can search only its own log. A logger that dumped its memory at two depots counted twice, excursions and all, with no fault.
Release 0.3.0 guessed in three places which depot a reading belonged to: a bound from the root, a file of the MQTT client's, and doubts in the archive's reader.
Each guess lost or doubled readings at some timing. [docs/moves.md](../docs/moves.md) says what happens now.

A move fixes one time, `moved_at`. That leaves two questions. The options that lost were reasoned about, and not built.

## The old depot has accepted a reading from after `moved_at`

| Option | Against |
|---|---|
| It stays in the log, and readers skip it | The evaluator, `previous`, exports, the archive and a hub's search would each need the catalog's stays, for ever |
| **The depot [rebases](rebasing-a-log.md), and the reading turns pending** | A new `log`, so gateways that watch receipts send again |

So a covered log never holds a reading that does not count. The root refuses a step that would cover one, and `moved_at` is never before a reading that it has covered already.
It is 1.5 s after the request, so that a linked depot has usually heard by then and needs no rebase.

## The new depot must learn what has counted at the old one

| Option | Against |
|---|---|
| It fetches the sensor's readings from the old depot's copy | Another hub has that copy, and there may be no archive. It would have to poll for readings that the old depot finds later, on an old image or at its broker |
| It is told the old depot's first and last times | That was the bound. Late readings fall between them |
| **It sends its pending readings there, and asks** | They cross the root, and so use its budget |

The same parcels pass readings on. They are compressed as the archive is, and a reply is a few runs. In the simulator, a month of 43,200 readings with regular values is settled in 6 s.
The root delivers a question only once the answer is final: the stay's release is covered, or its depot is retired. The old depot answers if it is linked, and otherwise a hub does from its copy.
Nothing about a parcel is saved, since its readings stay pending until they are settled.

## What went wrong

- **Parcels starved.** They used only spare budget, and there is none above 65% of the limit. `bench chaos` left readings pending for as long as it ran. Small ones now use an eighth of a hub's share regardless.
  At first their replies waited for that too, and came after the question had timed out, for ever. Now 58 readings pass in 16 to 27 s, at 77% of the limit or throttled.
- **A reading went round for ever** (seeds 294 and 397). The new depot acknowledged a reading only once it counted there. One that had counted at an earlier depot was checked, forgotten, and passed on again.
  It is now acknowledged once it is pending there. Two depots cannot both let go of it, since a reply is void if the fleet has changed since the question.
- **Bringing a sensor back where it was** dated its last move again (seed 861).
- **A depot rebased without end** (seed 70100). Intake took a sensor's return from retirement for the start of a stay, so it left a reading in the stay that had ended.
- A hub sent questions down a link that had died and not yet timed out. It now answers from its copy once the depot is overdue.

## What is left

A message without a time is dated by each depot that takes it, so on a shared broker it counts twice while only the new depot has heard. Only the message's content could tell, and equal messages are common.

A release was at first final only while the roots kept it. [It is now in the catalog's history.](bugs/a-release-that-a-restore-forgot.md)

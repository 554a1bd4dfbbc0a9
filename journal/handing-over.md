# What a retired depot hands over

**Status.** It stands. [Bugs since](bugs/by-decision.md#handing-over).

**Problem.** Release 0.4.0 let a retired depot go at the next tick. Whatever it had not reported then never counted, and what it kept as pending had no owner.
Five bugs came of that, two with no fault at all. Yet retiring is also how an operator says "stop waiting for this depot", and that must stay prompt.

The options that lost were reasoned about, and not built, unless it says so.

## Who waits

| Option | Against |
|---|---|
| Refuse a change that both moves and retires, or that retires a depot with pending readings | It does nothing for a depot that is cut off, and a dead depot could never be retired |
| List the rest as `lost`, and have the operator bring the depot back | That was 0.4.0. A disk in reach holds readings that do not count |
| Hubs pass on pending readings from their copies | A second implementation of errands, and hubs lack what was never reported |
| **The depot reports on until it has nothing left, and is taken back whenever it turns up** | It can be in `sources` again after it was in `retired` |

Restores had that machinery already, as *arrears*. The test for "nothing left" is in the cursor: it names the fleet that retired the depot, has every release, no look back and nothing pending.
A depot takes no reading under that fleet, so the rest of its log is covered. From that report on it is *shut*: it has no tokens and is listed as retired, though it may have pending readings to settle for days.

Arrears used to stop at the cursor that earlier roots had reached. That bound is gone, with three fields of the wire: a depot that stops short cannot settle anything.

## When a stay is over

The catalog *closed* a retired depot's stays, so that the new depot need not wait. But a version says nothing of where in the log that was. So the depot took every reading after
whichever cursor it was next given as too late: the last two seconds of a healthy depot, or all since the backup after a restore.

| Option | Against |
|---|---|
| Close a stay when its depot is let go | A depot that was cut off for a week would pass all of it through the root, to count under another depot's labels |
| **The root imposes a release at the cursor, when another depot first asks** | None found. It is the same entry of the history as a reported release, and takes the same path to the depot |

If nobody has asked, nothing rests on the stay being over, and the readings count where they were taken.

## What went wrong

- **Waiting for as long as the depot is a hub's member** seemed right, since a hub parks an absent member in 8 s. But a hub parks nobody while all its depots are away, so a lone depot was waited for for ever.
  It is now waited for while its cursor moves, or its backlog is being staged.
- **A root's log of 0.4.0 is replayed with its reports,** which fit only cohorts as that release made them. So the state acts as 0.4.0 did during the replay, and then imposes a release for each closed stay.
- **At first it lost its tokens at once, and stayed a source until it had nothing pending.** An outside test took a depot's 403 to mean that it is under `retired`, as it had in 0.4.0. And rows waited for a depot that could add nothing to them.
- A retired depot could only be let go, and never break. One that met a hole would have been taken back and let go for ever.
- An old image's readings may all be older than the cursor. So the word that a depot is retired now carries the cursor, and a disk that does not fit it asks for a turn.

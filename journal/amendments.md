# A session takes an amendment

**Status.** It stands.

**Problem.** [At the full size](where-the-time-goes.md), one new query kept the largest hub's thread full for 9 s, and 1,506 depots turned stale. The root sent each hub a few dozen bytes for each depot.
The hub then ended every session, and coded each whole config into a welcome. Every standby's config was outdated too.

**Choice.** The hub passes on what the root sent, with the root's warrant. The depot makes the new config from its own, checks the warrant against that, and goes on with its session.
To the depot that is a welcome at its own last cursor, with no opening to send. Both ends keep the intervals and the slices, and renumber them in the same way.

| A change of | Reaches a depot as |
|---|---|
| Queries, tokens or revocations | An amendment |
| The fleet, if its own sensors and mappings stay | An amendment, and a new legend for the archive goes back |
| Its sensors, its rules, the mappings or the columns | A welcome. These may need a rebase, or a rule's end in the log |
| Any of those but its sensors, at a hub where it only stands by | An amendment to the config that is held for it |

Whatever does not fit ends the session, and a welcome follows: a warrant that is not plainly newer, a backlog in pieces, a gap in the log, or 16 amendments unanswered. So there is no new way to wait.

## A report that crosses with an amendment

| Option | Why not, or why |
|---|---|
| The hub keeps the old config until a report names the new digest | The design's first plan. But the root has renumbered its own copy, and the hub's reports count the revisions that it has taken up. A clinic would hold that back for 104 s |
| End the session if a report crosses | Reports are late just when a hub is busy, so load would cause welcomes |
| Each report names its digest | It costs every report a little, for what the order of the link already says |
| **The member has the new config at once. The depot answers `Amended`, and any report before that is renumbered** | It is what the root does with a hub's reports. The cursor's version already says which queries a report covers |

## Other choices

- **A measure that gains a query loses its slice.** Nothing is granted for the new cell yet, so an interval that stayed wide would hold the new row for two beats.
- **Few clinics are woken.** Each takes the amendment at once, since tokens must reach it. We first woke none, and an old case failed: a network with one clinic then waited 104 s for a new query's whole answer.
  So a hub wakes eight in a beat, while there is budget to spare. At the largest hub, six times as many report in that time anyway.
- **No hurried report.** It would cover stores about a second sooner, for one more report from every depot and hub.
- The root had sent a layout's whole head whenever it might have changed. It now compares the two, so that only a real change needs a welcome.

## How it is held

The simulator's seeds edit queries, tokens and the fleet among all their faults, so they now meet amendments. `cases/amendments.rs` puts a fault at five moments of one, and `hostile/forged_words.rs` has a hub forge them.

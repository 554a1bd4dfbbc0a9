# Messages from a stolen key

**Status.** It stands. [Bugs since](bugs/by-decision.md#hostile-messages).

**Problem.** A review found three ways in which one key did harm that revoking it did not undo. A depot could enter windows up to
the year 10889 at every root. A hub could commit a lookup that took gigabytes at each replay. And a welcome could panic a depot, or
save a floor under which it rejected every reading.

**Choice.** Every message is checked before it is committed or saved, and what cannot be checked can be undone. A fuzzer looks for
the rest. [SECURITY.md](../SECURITY.md) lists the results.

## Bounding time

| Option | Why not, or why |
|---|---|
| Bound the cursor by the root's clock | A log that a wrong clock once dated could never report again, and a root that boots in 1970 would refuse everyone. |
| Drop distant windows at the root | They would be wrong when their time came. |
| **Bound windows, by the latest time that a root has shown** | Chosen. Windows are what take memory. The bound is 8 days ahead, since a depot may boot 7 days ahead and take readings. |

A depot whose readings are further ahead is stale until time catches up with them. The root allows hubs a day more than hubs allow
depots, so no depot can get its hub refused.

## Welcomes

A depot cannot check a floor against its clock, which may be the thing that is wrong. So it takes the floor, and lowers it again
once the root has confirmed a report under a lower one. A leap of log time cannot be undone, so that waits for a second opinion.

## The fuzzer

It rewrites the messages of one real node in the simulator, as varints, so it needs no list of fields. Its first 6,000 attacks left
a depot stuck in six, and both causes were in the new checks:

- A hub led an empty log 5,000 years ahead, beyond what hubs then accepted. Depots now refuse what hubs would.
- Windows were required to start before the cursor's newest reading. A hub that understated that locked the true depot out.

A false count of readings could also overflow at the true depot. The count now wraps.

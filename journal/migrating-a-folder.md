# Migrating a root's folder

**Status.** It stands.

**Problem.** 0.3.0 replayed 0.2.0's log with a flag on 70 lines, so that each command did what it had first done. Every later change of behaviour would have needed
another. Without that, a folder holds only a snapshot, up to 4,000 entries old, and a young network has none. Three roots hold three different ones.

**Choice.** Apply everything after the snapshot but what hubs said. Give 503 until depots have sent that again. Each root converts alone, and Raft chooses among them.
Refuse a folder that depots cannot complete. The [reference](../docs/formats/releases.md#a-roots-folder) has the steps.

**What decided it.** A cursor names a place in a log, so sending again is what depots always do. And an election already finds a member that has every commit.

## Three roots

| Option | Why not |
|---|---|
| Keep Raft's log, and skip old reports as they are applied | Members have different snapshots, so they would skip different reports, and disagree |
| The operator migrates one folder, and empties the others | A follower can lack a committed revocation. The natural mistake, running it on all three, founds three groups |
| Members compare their logs, and the best founds a group | With only a majority heard, two can each think themselves best. So all must be up, and it needs a protocol of its own |
| Each state as a snapshot, at its old last entry | A snapshot counts as committed. A member that comes back with a later one would never take the leader's |
| **Each state as one uncommitted entry, ordered as its old last entry was** | |

With the last, roots can be upgraded one at a time: the old ones commit for as long as they are a majority, and the last to leave carries that over.

Two holes turned up on paper, and each has a test in `crates/group/tests/conversion.rs`.

- A member that returns late, with a longer old log, would have outranked entries that the new group had committed. So the new terms begin at 2^32. `status` shows that.
- A leader's first probe makes a follower drop its own entry before it has the leader's. If the leader then died, that follower would vote for a member that
  lacked a commit. So the entry's id stays in the header as a floor, of the kind that [an unproven disk](old-disks.md) has.

The id and the count of writes are kept, so the rollback marker judges a converted disk as it would have judged the old one.

## What went wrong first

- **I treated it as a restore, with a new restore id.** On the first sample, depots then listed all their readings as lost: a note of 0.2.0 has no labels to match by, and the root had no
  cursor to vouch for them. But the catalog has not gone back, so there is nothing to match. It keeps its restore id now, unless the operator calls it a restore.
- **I assumed that depots can always send it again.** The same sample had a depot retired, and another wiped, after its snapshot. The root waited for the first for ever. The second would have caught up with a
  new disk, and settled windows would have lost its earlier readings in silence. Both are now seen in the reports' cursors, and the folder is refused while the earlier release can still make a backup.
  A depot that loses its disk during the wait stays awaited.
- **Acknowledgements came before their excursions.** An excursion that was listed after the snapshot is listed again later, under the same id. So they wait in the state.

Rebuilding the ledger from the old reports would have saved such folders. It needs the old rules for which reports were void, for adoptions, parking and staging: most of the old root.

## How it held

Real programs, 40 sensors a depot at 1 Hz, 300 queries and three roots, with one depot left on the old release until 20 s after the rest. Every answer's count and sums were
checked against the depots' logs. The machine had a load of about 50, and the new program was a debug build.

| From | By way of | Depots | Readings | Rows checked | All but one back in | Wrong, lost or doubled |
|---|---|---|---|---|---|---|
| 0.3.0 | A backup | 38 | 215,124 | 448,970 | 31 s | 0 |
| 0.3.0 | The roots' folders, 4 s apart | 38 | 182,814 | 298,224 | 20 s, and 503 until the last | 0 |
| 0.2.0 | The same | 38 | 187,342 | 303,430 | 22 s, likewise | 0 |

Keeping the restore id means that depots see a cursor go back with no restore. To try that, the simulator's restore was changed, outside the repository, to keep the id, wait for depots and
restart every node, whenever no floor or catalog version had changed. 323 of 600 seeds did so, with damage and lost disks.

- No row was wrong, and no reading was lost or doubled. Three seeds failed in the same way with an ordinary restore.
- 15 never ended their wait. Each had a depot whose disk was damaged, wiped or put back. That is the case for calling it a restore.
- With the simulator's own retentions, which can be zero, it was 49: depots had trimmed what they had to send again.
- In 10 a clone was welcomed. It had been left running while the original restarted, which an upgrade cannot do.
- In one a restarted depot waited 29 s for its place, and was stale a second too long.

## The switch

`--call-it-a-restore` is off because coverage then moves back. It gains only the wait. Use it when a depot cannot be upgraded or reached soon, or when a folder was refused and the earlier release can no longer be run.

## Limits

- 0.2.0 committed a change before it checked it. One that it refused in the last minutes, and that this release would take, such as a query in newer SQL, takes effect.
- Damage to readings that were covered after the snapshot shows only as the depot tries to send them.
- After every depot has caught up, the roots wait up to 30 s more for held rows. They cannot tell one that is held for good from one that is about to be released.

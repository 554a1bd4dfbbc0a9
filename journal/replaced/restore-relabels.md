# After a restore, sensors were matched by position

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A sensor was relabelled, moved or added after a backup, and the roots were restored. What it had logged since was
covered but in no window, with nothing listed as `lost`. With two relabels and the fleet applied again, or with roots that started anew,
readings counted under another label, and made a false excursion. Restoring an older backup and then a newer one listed three excursions as one.

**Cause.** A depot knew its sensors only by name, and took the root's nth of a name for its log's nth.

**Fix.** A config now has each sensor's labels, and the depot keeps them in its note for every number in its log. The root's nth with
the same name *and labels* is the log's nth. When restored roots welcome it, the depot takes up their fleet at once, and offers them what they
lack before it reports anything. They take those sensors back as retired, each with the log time at which it ended. A sensor that they think is
working, and that had ended at the depot, gets a successor, so that no run or `previous` leaps the time between.

| Option | Why not |
|---|---|
| List every such reading as `lost` | A range of log time takes all of a depot's readings with it. It is kept as the last resort |
| Let an offer make a new version of the fleet | Every depot's config would change with each offer, and receipts would name fleets that nobody applied |
| Let an offer redo the relabel | A depot's key could then change the fleet, and a restore that was meant to undo a mistake would not |

The last resort is for an offer that would overfill a query, for a note of release 0.2.0 that no root has filled in since, and for a depot with too many
different labels to fit in its note. Without labels, sensors are matched by position, [if something bears that out](note-without-labels.md). If the root then lacks a sensor that has readings, all of that name's since the backup are listed as `lost`.

**Tests.** `sim/cases/restores.rs` has each story, and one seed in eight now changes the fleet while it restores the roots (`sim/rewinds.rs`).
With offers switched off, all of those cases fail. A forgotten sensor that is added again now starts afresh in `latest`, as any that is
brought back does, so the system test of that expects 404 where it expected 454, and also counts its windows.

**Cost.**
- A whole config carries its depot's distinct rows of labels, a welcome 4 more bytes, and the note those rows twice and about 8 bytes for each sensor. After the upgrade each depot fetches its config once more.
- A depot with something to offer needs a second welcome, and the root revises its layouts once for each hub's batch of offers.
- For five minutes after a restore or founding, a depot's key can add groups to queries.

**What was left.** [A column that comes back](../bugs/column-came-back-with-other-texts.md), and [a quiet sensor](restore-undoes-a-quiet-sensors-relabel.md).

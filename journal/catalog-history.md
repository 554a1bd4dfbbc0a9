# The catalog never goes back

**Status.** It stands, as amended by [the vault](vault.md) and [epochs](epochs.md). [Bugs since](bugs/by-decision.md#catalog-history).

**Problem.** A restore rewound the catalog, and then gave its versions and sensors' numbers out again. Depots kept every sensor's labels, matched them to the restored roots' list, and
offered the rest. That was about 1,650 lines in five files, and over a dozen entries in this journal. Nine known issues were left, and a stolen key could make up sensors.

**Choice.** Each change is an entry of a hash chain that every root and hub keeps, and restored roots make the rest again ([the format](../docs/formats/history.md)). A depot that they still cannot
account for is held. The matching is last present at 78d9b6e1. The options below were weighed by argument, and only the chosen ones were built.

## What an entry carries

A change read the roots' cursors in four places. Each could be carried, or worked out again from the restored cursors.

| What | If it is worked out again | If it is carried | Chosen |
|---|---|---|---|
| The retired sensors that a new query leaves out | The query has more groups, and may be refused | The same catalog | Carried |
| Where a rule starts at each depot | It lists runs from as far back as the backup | Up to 2 bytes a depot | Carried |
| `moved_at` | Readings change depots | 8 bytes | Carried |
| Which ended rules are forgotten | They are kept until depots have reported under them again | Their excursions since the backup are never listed | Worked out again |

We had missed a fifth. A depot that was retired after the backup would have been let go at the backup's cursor, and lost all that it had reported since. Letting it report freely is
wrong too: its last, uncovered readings may have counted at the depot that their sensor moved to. So letting go is an entry, and the depot reports again up to that time and no further.
The roots first waited 60 s for it. The simulator's judge of promise 6 allows 30 s, so they wait 15 s, and take it back whenever it turns up.

A fleet's entry has only the rows that changed. We did not rebuild the whole fleet from the catalog to replay it, since that needs periods and limits turned back into text. The merge takes the rows as they are.

| `history_costs`, one run each, optimised test build, on a busy 32-core machine | 60,000 sensors | 7 million |
|---|---|---|
| The first entry | 223 KB, 20 ms | 21.8 MB, 2.1 s |
| 1,000 relabels: the entry | 9.0 KB | 8.3 KB |
| Applying the whole folder | 137 ms | 28.5 s |
| Applying the entry | 26 ms | 1.6 s |

Replay still passes over every sensor's name, so a thousand changes of a national fleet would take half an hour. The entry is also the form in which `fleet apply` should one day be sent.

## Blocks, and who signs

One message for an entry would have let a stolen hub key make the roots hold 20 MB before they could check it, and would not fit the 29 KB that a small hub may send in a minute. So entries are cut into signed blocks of 4 KB.

The issuer's key is the same at every root, which is convenient. But it is optional and cannot be revoked. Each root signs with its own key as it sends, outside the replicated state. That costs its certificate, about 330 bytes, in each message.
After the authority is replaced, hubs' files have to be deleted by hand so that they are signed again.

## A first founding cannot wait

Changes should wait until every hub is heard. But roots cannot tell a first founding from a later one, and a new network makes tokens and invitations before its hubs exist. So founded roots take changes until they see a block that other roots signed,
or have a file of their own. If they have changed nothing they take up the earlier history. Otherwise they stop taking changes, and leave the hub's copy alone until an operator has chosen.

## The hold

- **A new column alone holds no depot.** The plan was to hash it in. That would hold every depot of the fleet for a change after which their numbers still mean the same sensors, and a column is filled in for the past anyway.
- **Versions do not leap at a restore.** That would have kept them apart from lost ones with no record in the log. But no leap is provably long enough, and roots that are founded anew start from zero. Layouts list their branches instead.
- **A strict hold gave a thief too much.** One false layout would have held a depot for good. Roots with one restore id never go back, so a depot gives up sensors that they lack if it has logged nothing for them. A thief who also makes up a restore still succeeds.
- **The way out loses nothing.** The plan was a new log, with the old readings listed as lost. Readings now count in any order, so the old log's dump is sent to the new one.
- **Revived sensors went too.** An old image's readings are logged again under the labels in force. So a rule that held only for the old labels no longer finds its excursions there.

## Roots that are rolled back

A file system's snapshot takes back the rollback marker with the data, and needs no reboot. Its twin in `/dev/shm` costs one more unsynced write for each sync. `/run` would have needed privileges that `up` lacks.

For most roots that are put back from before a restore, the plan was that hubs refuse an earlier group. The roots can tell sooner: after a reboot each must hear every other, and the one with the later group says when its disk was begun.
That trusts a clock, but only to make roots wait. If all are put back, the hubs still roll the catalog forward.

## What went wrong

- The status was first served at `/api/v1/history`, which a sensor's history has. No root could start, and only a test of real processes showed it.
- The leader drops commands that it does not expect from other roots, and did not expect a root's own blocks. The test of founding anew passed all the same, since the hubs supplied them. It now empties the hubs first.
- A root with no history wrote a new file at once. A second restore took that for proof that it knew of every revocation. It now writes none until the hubs have been heard.
- The oracle expected a rule to hold from its `since` although the one hub that had it was down (seed 162), and took a rule's end from a report that no root had entered (seed 231).
  Since answers do not wait, it now demands a rule's runs once the roots have the rule and cover the depot further. It demands the same runs.
- A stolen hub's false first welcome held a depot for good (hostile seed 58). The same roots have only one first fleet, so there a depot now takes the other config if its readings keep their names.

# Histories that have parted are merged

**Status.** Replaced, by [the vault](vault.md) and [epochs](epochs.md). [Bugs since](bugs/by-decision.md#merging-histories).

**Problem.** Notes, maintenance and revocations are entries in the catalog's one chain, and restored roots confirm them before they have heard every hub.
Entered at once, they [took the place of an absent hub's changes](bugs/note-displaces-a-hubs-changes.md). Held back, they were [lost in a second restore](bugs/second-restore-during-the-wait.md).

| Option | For | Against |
|---|---|---|
| A second chain for notes | The catalog's chain stays as in 0.4.0 | It parts in the same way, so it needs a merge too. A second file, head and message |
| Cut the roots' chain back, take the hub's blocks, and enter the notes again | The hub's file stays | Every other hub and root must be cut back, and one that is away then has a third history |
| **Enter what the roots lack at their own end** | The roots' chain only grows. No new message. Nothing need be held back | One entry can be at two places in two copies |

None was measured. An entry is known by its time, author, branch and act, so it is entered once whichever copy is heard first.
Two changes of the catalog conflict, and so do two of one token's name, which keeps out only that token. Past a conflict of catalogs only notes, maintenance, joins and revocations are taken, and an operator chooses as before.

The start of a fork is found with the existing request, by steps that double. A fork is entered in one command, once all of it has come, since a conflict can be told only from the whole.

**What failed.** The first version stopped every depot when a hub that had been given up came back with a conflict and a note: taking the note made it awaited again.

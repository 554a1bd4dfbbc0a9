# An outside test of the vault

Someone who had not written [the vault](../vault.md) followed [its guide](../../docs/vault.md) through each kind of loss, on real processes of a debug build: one root or three, two hubs, three depots, nine sensors, a `file://` vault and a real Alertmanager.
Each story ran once, unless it failed and had to be narrowed. The machine was busy, so the times are only bounds.

Each sensor read once a second, and in most stories one depot was cut off. After the backup came an excursion with its page and a note, a move, two relabels, a maintenance, a query, a new token and a revocation.
A client asked every root for answers ten times a second, compared `version` and coverage, and tried each revoked token. Excursions, notes, tokens, queries, sensors, maintenances and the audit log were compared across each loss.
At the end, the depots' logs had to equal the receipts, and the counts of sources and windows had to equal the logs. "New machines" means that only the keys were kept.

## What held

| Story | Result |
|---|---|
| Three roots lost four times in a row: an old backup, founded anew twice, and the backup again on new machines. Once the founder's token had been revoked | Answers within 1 s. Nothing went back, and no revoked token worked |
| Three roots lost 8 times while tokens were being made, and each time again within a second of starting | Answers within 2.1 s. All 54 confirmed tokens stood |
| Data folders emptied, and `--trust-disk`, with one root or three | The vault was loaded, and nothing went back |
| An object in mid-log deleted, the last one garbled, the only state cut in half | 503, naming the object. After the last, answers came 1.5 s after it was put back |
| The vault away at a restore, or at a founding with a `history` | 503, naming it. Answers came 1.2 s after its return at most |
| The vault read-only or away before the loss | An epoch, by the root's history or a hub's |
| An emptied vault or none, restored or founded with a `history` | An epoch: 503 until accepted, a new excursion paged meanwhile, and changes and notes stood |
| `--let-coverage-go-back`, and then a second loss that began an epoch | The second had to be accepted by itself |
| The whole log deleted, with a backup or a `history` that was newer than the state | An epoch |
| New machines, with the vault behind or emptied, and then again with a hub's `history` | `catalog` and `held` ended, and the changes were back. See below for a founding on an empty vault |
| New machines with a hub's `history`, and a whole vault | Nothing went back |
| A clean stop. Then another, with the newer state garbled | Nothing went back |
| One hub of two away | 503, naming it, until it was given up |
| An old image of one root of three, after a restore and after a power cut. An old image of a lone root, before or after its replacement, with the vault in reach | Nothing went back |
| A rehearsal on the real vault, beside the real root | It wrote no state, and the next restore was whole |

Counts were exact wherever the roots answered that check, but see "Wrong guesses". Seventeen earlier scripts, each of which had shown a bug of restores, all passed. They run with the default vault, so they say little of epochs.

## What did not

| Story | What happened | Now |
|---|---|---|
| The 30 newest objects deleted | Coverage went back 8 s, with no epoch | [Mended](../vouching.md). Only the format's page had said so |
| A lone root's old image, with the vault away | `version` went back, with no epoch | [Mended](../vouching.md) |
| New machines, with the vault's folder missing | The root made it, and founded a new network. The guide said that this never happens | [Mended](../vouching.md) |
| New machines and an empty vault | `version` 3 after 95, and no coverage, for all 12 s that the hubs were away. Then an epoch | Taken for a limit. But `version` would rise if every founding began it at the time. Since [narrowed](../vouching.md) |
| The same, and then the guide's remedy: a hub's `history` | The file was ignored, depots stayed `held`, and a warm sensor was not listed in 30 s. It worked once the vault was emptied too | [Mended](../vouching.md) |
| New machines, a vault that lacks a revocation, and the hubs away | The revoked administrator's token read, gave up both hubs, and made a token. It got 401 once a hub linked | [Mended](../vouching.md) |
| The same, but no hub had heard of the gap | No epoch, and the revoked token worked again | The gap that the guide describes |
| `catalog give-up` at a rehearsal, as its 503 advises | It took the vault over. The real root said so and was `behind`, and its loss was an epoch | [Mended](../vouching.md) |
| Only the data folder emptied, with a whole vault | 503, which advises a restore or to "accept the loss", and does not speak of the vault | The guide says what to do |

## Wrong guesses

- The first two counts were one and two too high. The script had left out readings of the moved sensor that were `pending` in their receipts. It then went by the depots' logs and every receipt, and both stories' counts were right.
- In two runs, such pending readings were in no log at the end, and seemed lost. One network was started again, and they were logged, once each. The other story ran five more times with a wait, and all were logged. Once that took about 20 s, across four losses of the roots.
- A founding on a hub's `history` seemed to lose a token and a maintenance. The root had been killed milliseconds after making them, and the alarm `catalog` said that a hub had more than that file. With 3 s between, all stood.
- The first deletion of the newest objects showed nothing, since the depot that was away had been cut off before them.

## Not tried

S3, a slow or full store, revoked certificates, a large fleet, and whether pages repeat.

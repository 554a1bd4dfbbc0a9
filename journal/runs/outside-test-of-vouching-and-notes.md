# An outside test of vouching, and of notes in the log

Someone who had written neither [vouching](../vouching.md) nor [notes in the log](../notes-in-the-log.md) ran 58 stories on real processes of a debug build.
The network, the watching client and the checks were those of [the first test of the vault](outside-test-of-the-vault.md): one root or three, two hubs, three depots and a real Alertmanager. One story used MinIO, and four followed `deploy`.

Each ran once before the fixes, on a busy machine, so the times are only bounds. A "reboot" was SIGKILL, with the rollback marker replaced by a copy and the kept time removed. No unsynced write was dropped.

In no story did `version` go back, coverage go back without an epoch, or a revoked token work. Counts were exact wherever the roots answered that check.

## The earlier faults

| Story | Now |
|---|---|
| The 30 newest objects deleted. A copy of the vault 25 s old, with three roots | An epoch |
| The vault's folder missing, on new machines | 503, naming it. Whole once it was back. Neither a second `deploy` nor `up` made it again |
| Old images of one root or of all three, with the vault away | 503 until it was back, and then nothing lost. An epoch with an empty one |
| Images 3 s old that lacked a revocation | The token got 503 or 401 |
| A vault that lacked a revocation, with the hubs away | The token got 503, and could give up no hub. Then 401, and an epoch |
| A mistaken founding | 503, and an epoch once hubs linked. A hub's `history` mended it. So did the real vault, with no epoch, even after hubs had linked. But see below |
| A rehearsal that gave up every hub, with the real root running or stopped | The real root stayed whole, and so was its next restore |

## Ordinary cases

| Story | Result |
|---|---|
| `deploy`, with the only hub or both down for 80 s and the roots restarted | 503 and alarms. Answers within 1 s of the first hub |
| Everything restarted or rebooted, with the vault away or MinIO paused | Answers within 11 s, and no epoch |
| Everything rebooted, with a whole vault and one hub of two down | Answers in 9 s |
| The same, with the vault away or behind | 503 until the hub or the vault was back, or `--trust-disk` |
| 16 reboots of the roots and 8 losses of them all, with a depot away. Every other one was followed by a reboot within 1.5 s | Answers within 13 s, and no epoch |
| Every root and both hubs' data lost at once | Answers in 4 s, and nothing lost |

## Notes

Thirteen stories made notes at a depot, mostly while it was cut off. Its disk was then emptied, set aside and put back, or swapped with an image that had another note. Its saved list was deleted, or its hub's disk was lost too.
The roots were restored with a whole vault or an empty one, or founded anew.

Each note whose disk or copy survived was listed once, was in the audit log once, and raised `TiertrackAcknowledged`. None stopped the page of a later run, or of the run that followed a move or an edit of the rule. One that was on its way during a maintenance stopped no page, and the next did.

## What did not hold

| Story | What happened | Now |
|---|---|---|
| Roots begin on an empty folder, and the real vault then appears at that path (7 runs of 7) | They take their vault for whole, and write before a listing shows otherwise: 1 object at a start, and 11 to 15 while running. The next load wants a chain up to those, and fails. Deleting them by hand gave a whole load | [Mended](../vouching.md). Six were run again. Five loaded whole. The sixth was a restore whose epoch had begun before the vault appeared: it loaded, and still awaited acceptance |
| Rebooted roots wait for the vault or the hubs (3 of 3) | The page advises `catalog give-up`, which gets 503. It does not name the vault | Mended. In all three, run again, the alarm `coverage` said what the 503 does |
| The guide's remedy for a mistaken founding: empty the data, and give the real vault | 503, "data is missing", until `--trust-disk` | The guide now says so |

## Wrong guesses

- One story seemed stuck after the newest objects were deleted. Its script had not accepted the epoch.
- A run that was cut by a move ended 6 s after the next began. Its depot had been cut off, and the guide says that it ends when that depot has the change.

## Not tried

A store that is slow but answers, real power cuts, more than two hubs, a large fleet, a retired depot's notes, and Alertmanager's routes: only the alerts that it held were read.

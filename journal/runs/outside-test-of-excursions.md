# An outside test of excursions

Someone who had not written [restatements](../../docs/excursions.md#late-readings) tried to break them on real processes: one root, one hub, two depots and a real Alertmanager, on a machine with a load of 100 to 200.
So nothing here measures time. The true runs were worked out in Python.

## Random backlogs

Each run had 30 or 50 probes under five rules: a plain limit, one with a `period`, one that reads `previous`, a range, and one with `unless`. Each probe sent a live reading, and then some 46 older ones
in batches of 4 to 14: oldest first, newest first, shuffled, or in shuffled blocks. The defrost sensors did the same. The roots' list and each depot's had to equal the true runs, with their extremes,
ids and explanations. The export had to equal the list, and each run that was not explained or acknowledged had to reach Alertmanager's webhook.

| Mixed in | Result |
|---|---|
| Notes at the root and at depots, a warm live reading | The lists were exact |
| A cut uplink, kills of depots, rechecks of random ranges, relabels that no rule reads | Exact |
| Kills of the root, a maintenance, notes | Exact |
| `history=true` on most batches, with a cut, kills and rechecks | Exact |
| `for` raised halfway | [A false end stays](#a-raised-for-freezes-a-false-end) |
| `for` lowered halfway | No uncut run was false or missing |

That is 15 runs, of 73 to 134 excursions each. No page was missed in any whose pages were checked. In the first two, the script's webhook was at fault.

## Stories

These held:

- A note at a cut-off depot, and then late readings that make the run worse or longer. It pages, and needs a new note. Before [notes were judged once](../notes-judged-once.md), the roots let that note count.
- A run that is bridged into a maintenance, and then proves to have ended before it. It pages without waiting for the window.
- A defrost whose end comes late, and an explained run that is split after the defrost. What is no longer explained pages.
- A relabel in mid-backlog cuts a run only if the rule reads that label.
- `report`, the export and the command line show a withdrawn excursion apart.
- History from before the fleet is imported and pages nobody, until a plain batch changes it. The flag does not hide a run from after that time. Sent oldest first, it bridges to the live reading and pages, as the guide warns.

## A note that crossed a backlog

An excursion at 9 °C is over, and has no note. Somebody starts to write one. Late readings show 25 °C, and then the note arrives, with a `seen_at` from before them.
It counted: the thaw waited for nobody, and its alert was inhibited. Had the note come a moment sooner, the excursion would have paged again.

The roots recorded that an excursion had grown only if it had a note already. They now always do, and a root's note that was begun before then does not count.

| Option | Why not |
|---|---|
| Begin a new page at each growth | A backlog that is sent newest first would page once for each batch |
| Hold depots' notes to that time too | It is when the roots heard. After an outage, that would void the notes of staff who had seen the whole run. A depot says itself what its author saw |
| A field of its own | It is the plainer form, but changes a stored type. `worsened_at` has it instead: that is after `renewed_at` just when the growth began no page |

## History that took in a waiting excursion

One run came as history, and the next in a plain batch. One more reading of history joined them, which takes a rule that reads `previous`. The whole was `imported`, and waited for no note.
The roots asked only which batch had changed it. An excursion now also stops being history when one that was not is joined to it.

## A raised `for` freezes a false end

A run of 7 steps was listed as 542, since its backlog had paused there. `for` was raised above 7 steps, and the rest came. The list still had 542. A later thaw within that was listed by itself, and paged.

A restatement tells only of runs that last the `for` in force. An excursion of a version with a shorter `for` is rightly not withdrawn for being left out (`Standing::ListedMoreReadily`), but `give_up` then leaves all of it alone.
The roots could not do better, since nothing that they are told has the true end. A cure has the depot tell of shorter runs too, as `Proof::IfListed`, down to the least `for` that the rule has had. It was [mended](../true-runs.md#what-the-tests-found) in much that way.

## What the guides allow, but may surprise

- A move, or an edit of `when`, in mid-backlog also leaves the bridged excursion at its false length. After a move, the new depot lists the later runs, and they page.
- After an edit of `for`, a defrost that is uploaded late does not explain the old version's excursions. They page.
- An alert that a new page replaces is resolved with no summary.
- With no live readings, the traffic limit is tiny. Of 119 notes that were made at depots within 25 s, the last reached the roots over two minutes later. All came in the three runs that waited for them. Five others stopped waiting with some still to come.

## Not tried

Three roots, restores, lost disks, false clocks, `uploads_every`, sirens, the page in a browser, and backlogs of over 600 readings.

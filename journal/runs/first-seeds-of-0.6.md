# The first seeds after the redesigns of 0.6

The vault, epochs, restatements, notes that are judged once, and stamps were built side by side, and each was swept alone with a few hundred seeds. These are the first sweeps of all of them together: `crates/sim/redraw`, which plays seeds 0 to 1,999, the pinned seeds and the kept plans.

| | 0.5.0 | First draw | After the mends below |
|---|---|---|---|
| Late | 15 | 33 | 35 |
| ... with a depot that is stale though it has a path | 12 | 28 | 29 |
| More than late | 3 | 11 | 6 |

The judges are not the same in each column. Alarms were not simulated in 0.5.0, excursions only had to overlap the true runs, and a late world was not played on. So the last row overstates the change. One of its 11 and 6 is a kept plan, and not a seed.

## What was more than late

| Seeds | Cause | Outcome |
|---|---|---|
| 706, 1080 | The product, with no fault. A late reading that changed nothing let a track forget a peak, so `max` was too low | Fixed |
| 1090, 1522, 1711 | The judge took the same words on two parts of a run for one note that was doubled | The judge now tells them apart by their dates. A second reader agreed, from reading it |
| 697, 1249 | A row that swings between its two limits waits afresh at each | [Fixed](../alarms-that-were-missed.md#a-row-that-swings-between-its-limits) |
| 756, 1022 | A row includes part of a depot that it says it does not cover, in an epoch | Open, as in 0.5.0 |
| 805, and plan 832828 | A depot's note has not reached the roots | Open |

A change to the judge of alarms would have passed 697 and 1249, since the guide gives each limit its own wait. It was not taken: a row that is always out of limits should page.

## The rise in lateness

The first draw was just inside the test of chance, and the second just outside it, so the redraw refused the second. It was listed all the same, with [a known issue](../../docs/known-issues/stuck-or-late/some-seeds-are-late-for-causes-that-have-not-been-traced.md), because the change between them mended a wrong answer. The threshold and 0.5.0's totals stand, so later draws are refused too, until the count falls.

The worlds of 28 stale seeds, sorted by what they drew:

| | Of the 28 | By chance |
|---|---|---|
| Links of 200 ms | 14 | 6 |
| A limit below the default | 17 | 7 |
| Neither | 4 | 17 |

0.5.0's stale seeds were not sorted so, and may lean the same way. Slow links would fit a new round trip before a report. Low limits would fit more bytes. The suspects, all guesses:

- A report now waits up to 15 s for a gap that a rule reads.
- A hub is now given totals before the report that needs them.
- Worlds with a vault lose their roots far more often, and no judge excuses that. Commits also wait for the vault.
- Configs now carry the fleet's past.

Seeds 51 and 280 passed in a build from before stamps and the wait for gaps had landed, which proves little, since any change draws a seed anew. Next: turn each suspect off, and count the late seeds of 2,000. One such sweep takes about 90 core-minutes.

### Traced

No suspect had to be turned off. Each late seed was shrunk, and the small plans were sorted by what was left in them. Slow links were the wrong thing to sort by: they only made a wait long enough to show.

| Of 32 that were shrunk | What is left | Cause |
|---|---|---|
| 16 | A log that is trimmed at once or after 20 s. Several have one edit of a rule, or one late reading, and no other fault | In the one that was read through (1343), **the whole report waited for a gap that one sensor's rule reads.** The fetch took six round trips and a hub's 3 s search, 5 s in all, and the depot was stale. The others are put down to that by their shape |
| 13 | A limit of 0.6% or 1%, mostly with a vault | The budget. In the one that was read through (1606), roots loaded a vault that had their minute, and the hubs told them of that minute too. **It seems to have counted twice:** no hub had credit for 40 s, while the true use fell to 58% |
| 3 | Neither | Not read |

The first is the cost of "a gap is never an answer", and it delays every other freezer's page at that depot too. The second was not possible in 0.5.0, since a restore forgot the minute.

After the later fixes to notes, alarms, epochs and the vault, **none of the 2,000 was more than late,** and 38 were late. Neither cause had been mended, so the redraw refused that too, and it was listed all the same.

## The whole suite

A first full run, at a load of 100 to 230, had 8 failures among 1,797 tests outside the simulator. Seven were of upgrades, and at least four of those came from one new field with no default. The eighth assumed that a restore loses the roots' log.
A second had 4: three of that last kind, and a test that asked a root before it listened. None was put down to the load.

After the epochs had landed, a loaded network of 0.5.0's own program, with 38 depots, was upgraded by each of the three routes. About 350,000 rows were checked in each, and all passed, as did one seed of `same_afterwards`.

## New seeds

The first 2,000 had been mended one by one, so they said little. Seeds 8,100,000 to 8,103,999 were then played at 179556e5, and **15 failed for something other than lateness.** That is one in 267, where 0.5.0 had one in 250.
The judges are stricter now, and there are more of them, so the two do not compare. None of the 15 is a reading that counted twice or not at all. [They are listed](../../docs/known-issues/README.md), and none has been traced to the product or to its judge.
Late worlds were not played on, and may hide more. The sweep was to have 10,000, and ran out of time.

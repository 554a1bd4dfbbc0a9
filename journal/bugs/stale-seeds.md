# About one simulated seed in 600 had a stale depot or a held row

**How it showed.** `sim --first 77100000 --seeds 8000` failed in 14 seeds. Nearly all were a depot that had a path and was stale for a few seconds.
There was no one cause. We shrank and read about forty seeds, from several ranges.

| Seed | Cause | Fix |
|---|---|---|
| 77100367, 77104394, 20037935 | A depot in no hub's cohort was counting on a hub that failed. No report could show it to be overdue | It is placed at its idle links, as a member would be |
| 31004234, 31010362 | The old hub's welcome crossed with the depot's leaving, and took it back. The new hub never said that its link could be tried again | The depot declines such a welcome, and the hub says so |
| 31016753, 77106440 | A welcome from a hub that could not hear ended the depot's search. Its next request waited 1.25 s for its home | It seeks until its opening is answered. An overdue depot is placed at once |
| 77105461 | The same place came several times, and started the move afresh each time | The hub ignores a place that is under way |
| 77103200 | An adoption was refused, and the depot passed for served by the hub that it had left | It is overdue from then on |
| 77104177, 50001634 | Depots were sent home to a hub that heard the root slowly | The root's delay counts towards the second in which a call must be answered |
| 194 | A slow hub adopted a depot, which then had a beat and a half before it was overdue | Its first report is due within 1.3 s |
| 77107333 | A copy's refusal used up the real depot's idle link | It no longer does |
| 31000782, 31004585, 31009269, 50001870, 50002986, 51000535 | A restarted depot waited for its dead process for 10 s after a shortage of budget, or was made to wait twice | [A late request counts for 3 s](copy-displaces-connected-depot.md), one from a process that has fallen silent is not passed on, and one that has waited is not judged afresh |
| 1080 | Depots that had waited for a reset asked again only every 5 s | The root calls them when the wait is over |
| 77106294 | A hub stopped reporting for 4 s for a paused depot that lacked a new rule | It waits 1.65 s for the answer to its welcome. The seed still fails |
| 77101972 | A hub with one link took a paused root for one that had no credit to give | It dials another after 5.5 s |
| 20018119, 21001283 | After an outage a backlog took the budget that the routine reports would need before it expired | Those are counted in before anything is spare |
| 77100443, 31012566 | A row was held for good. Two disks were lost in one window, and each was given the whole bound | A lost disk's width counts until its window has ended |
| 1426 | **Ingress went over the limit.** The roots were restored five times in 40 s, and hubs refilled their dial buckets on each new root's word | A hub remembers what earlier roots had used, and refills more sparingly after two restores in a minute |
| 32015443 | The judge's mistake. It passed over the readings of a depot that was retired when a query came, and was then brought back | It folds them in again |

**Tests.** Seeds change with every change of timing, so the causes are plans in [`sim/cases/moves.rs`](../../crates/lab/src/sim/cases/moves.rs) where we could make one.

**Cost.** A few more moves, since an overdue depot is not left to find its own hub. A hub whose round trip to the root is over a second is not given
its depots back. A backlog that follows an outage pauses at 56% of the limit, and not at 65%.

**Left.** The rate has fallen only a little, though the seeds now have more kinds of fault as well. At 67aee33, 4 of 4,000 seeds from 52000000 had a stale
depot, and 10 of the 8,000 above, where 13 had before. We did not trace them all.

- Several failures at once, or a hub whose link takes seconds (52000962, 77104291, 77107627).
- The root's count of the budget errs high after it has been down (52001304).
- A depot with no readings that a copy has displaced (52003344, 77103566, 77105565).
- In 77105078 routine reports fill a limit of 0.6%, so a backlog gets one small piece a minute, and has not arrived after the 20 minutes allowed.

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

**Tests.** Seeds change with every change of timing, so the causes are plans in [`sim/cases/moves.rs`](../../crates/sim/src/cases/moves.rs) where we could make one.

**Cost.** A few more moves, since an overdue depot is not left to find its own hub. A hub whose round trip to the root is over a second is not given
its depots back. A backlog that follows an outage pauses at 56% of the limit, and not at 65%.

**The second sweep.** At 6689140 nine of the 8,000 seeds above still had a stale depot, and one of 7,500 new ones.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 77101480, 77102061, 52001304 | The budget's minute stood still while the roots were down | [It is made up](throttled-below-three-quarters.md) | `what_was_sent_before_the_roots_were_down_does_not_hold_up_reports_afterwards` |
| 77103566, 77105565, 52003344, 90001320 | A copy took the place of a depot that had never logged a reading. The real one then passed for the copy, and was shut out for an hour | Where nothing has been logged, a process that was running first waits only 10 s for a silent holder. Its hello says whether it has long been cut off | `a_depot_with_no_readings_gets_its_place_back_from_a_copy_that_has_been_switched_off` |
| 1598 | Restored roots took such a depot for the copy. When they admitted it, it took them to have forgotten that, and stayed out | A refusal says which roots it is from | `a_depot_that_restored_roots_took_for_the_copy_does_not_shut_itself_out` |
| 1268, 77102398 | It had restarted while the copy had its place, or the copy had | Once a holder has taken over from a silent one, nobody is shut out for long until something is logged | `a_depot_with_no_readings_that_restarts_while_a_copy_has_its_place_gets_it_back` |
| 77100314 | While the budget was short, a dead holder kept its place for up to an hour, though its hub was reporting without it | It keeps it for 20 s of what the hubs have been able to say | `a_dead_holder_gives_way_while_its_hub_is_throttled` |
| 77107627, 52000962 | A new disk asked for its reset only every 5 s, and had to ask twice | The root calls it when its wait is over, and when its hub has parked it. It must then say afresh that its disk is lost | `a_depot_with_a_new_disk_is_reset_as_soon_as_its_hub_has_set_its_old_values_apart` |
| 77101692 | A hub's machine rebooted without closing its links, and its depots found out a beat later | A hello from a new run declares the last one down | `depots_do_not_wait_on_a_hub_whose_machine_has_rebooted` |
| | A hub waited for credit that was queued behind a minute of delayed heartbeats | It leaves such a link after 6 s | |

That costs a bit in each request, and a move for the depots of a hub that reboots within 3 s. If a depot with no readings at all has had a power cut, a copy of it is then kept out for only 10 s of silence: the root sees just the same as when the copy came first.

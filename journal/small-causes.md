# Small causes of lost and misstated readings

**Status.** It stands.

Each of these was a known issue of 0.5.0, or a failing plan with no known cause. This replaces what their entries in [bugs/](bugs/README.md) left open.

## One holder's late answer stood for all (5012100)
A hub kept a slow holder's list of ends, and gave it as the whole answer to the next ask. Its own disk was not asked, so a reading that only it held never counted.

The first patch tried began every such search with the kept answer. That passes the plan, but asks the slow holder again, whose next late answer has the depot ask again, for ever.
So a late answer now stands for its own holder, and only on the link that asked. A later process may have lost what that holder has taken since.

## Fetched log was trimmed before it was used (5006695)
A depot was asked about expired log, fetched it, and trimmed it again before the next ask. Holding the check until its fetch ended passed the first plan, and not the second, in which readings were *passed on*.
So trimming now waits 72 s after any gap is filled, unless the disk is full. The hold stays, since a month of log would otherwise take one retry for each hour.

## A hub with a full disk stored a piece as lost (5005573)
It asked only its own copy and the depot, which had just been rebuilt from totals. Other hubs had the records, but a refill goes through the disk.

The first fix had the hub ask the others itself. That took 5 s for each piece, and passed 23 of 24 timings: a hub may read only what it has itself sent to a watcher, and a depot may read all of its own.
So the depot fetches a gap before it calls it gone, if hubs may still have it and its disk has room. With a retention of under a week, that can cost a restore up to a week of log on the link.

## Two seeds had been fixed in passing (5013415, 5000551)
Both passed, which shows nothing, since they had been drawn anew. So each was shrunk and traced with the simulator of 0.5.0, and its plan was then played with the likely fix taken out.

| Seed | Cause | Without the fix | With it |
|---|---|---|---|
| 5013415, the archive lacks a reading | That of 5005573. A clone that had been rebuilt from totals called 5 s of log gone, without asking a hub | Fails | Passes in 150 timings |
| 5000551, a reading is pending for good | Under a limit of 0.6%, one small message went up in 75 s. Notes took most of those turns, and the parcel was turned away for 20 minutes. They now have [their own pace](notes-judged-once.md#a-notes-way-up) | Fails in 24 timings of 24, and so in 3 | Passes in 200 |

A parcel still shares those turns with comparisons of lists, and took two minutes in that plan.

## `pending accept` looked nowhere
The order counted readings that a hub's copy of the absent depot could have answered for. Now the roots park that depot and impose its release, so the ordinary check goes to a hub. What the depot logged since is passed on when it returns.
The answer to the order waits up to 4.5 s for those checks, and says how many readings nobody could check. To impose the release at once would have orphaned the absent depot's hub, which is often the asking depot's too.

## No clock rejects a pending reading (845848, 6100037)
If the roots' and a depot's clocks stepped back together, true readings that had been acknowledged as pending were rejected. They now stay pending until their time comes, or an operator discards them.
The cost: a fast gateway's readings that were kept while its depot was in doubt now count late and misdated, unless they are discarded. The alarm `pending` stands meanwhile. The simulator's excuse for such readings is gone.

## `reset_at` goes back to the first reading that may be gone
For pending readings, the roots keep the log time at which their number left zero, and date a break's reset there. For an old image's own readings, the depot logs a second `Reset` with the same `noticed_at`.
A field in the cursor was the first idea, and cursors cannot gain one. So `reset_at` can now move back. The judge demands a reset before each such reading, and used to take any later loss.

## A relabelled sensor stays in `latest`
Once its present number has had a newest reading, the stay's newest counts for it, whichever labels that was logged under. The earlier objection was that this shows one owner's value to the next. But that value is dated after a reading of the next owner's.
A depot in just that state has other values at its cursor than 0.5.0 had. That lasts until its old cohort has been left, in the first seconds after the upgrade.

## Totals go before the report that needs them
With no archive, a new query's open window could rest on log that hubs had dropped, and the root counted it before the hub had totals. The depot now offers totals with that window, and holds back only that query's past until the hub has them.
Its other reports go on, which is what [holding the report at the hub](bugs/new-query-outdates-totals.md) could not do. It costs that query about three beats.
The hub answers as soon as it has them in hand. To lose them before its disk does takes a second fault.

## A root saves only a state that others have had
A leader that had gone wrong in memory could save a snapshot and purge its log. A member that was behind then copied it, and the two outvoted the one that was right.

| Option | Against |
|---|---|
| A member takes a copy only if a majority has its digest | With one member down, the copy is needed to commit the very entry that calls for digests |
| A copy has no vote until others confirm it | One against one can then never be settled, since the log that would settle it is gone |
| Save a snapshot only after a comparison, and none during a dispute | Chosen. The third member replays the log, and decides. A snapshot comes up to 2 s later, and the log grows while a dispute lasts |

After 10 s with no verdict it saves anyway, so a state that takes over 0.2 s to digest keeps some of the old risk.

## A percentile with no room for old labels
A revival was one change for all queries, and was refused whole if a percentile would pass 50,000 buckets at the depot. Now it is never refused, so `CannotRevive` and the depot's memory of it are gone.
Only that percentile's new groups go without the depot. Their rows name it in `lacks`, and do not settle.

| Option | Against |
|---|---|
| Hold the depot's reports until an operator narrows the query | Its excursions would page nobody meanwhile |
| Work out from the catalog which groups fit, in order of first revival | A sensor that is revived a second time can jump that queue. It would push out a group that is being fed, and no depot ever leaves a cell |
| Give the room to the newest of all the sensors that the query leaves out | That never changes, but it crowds out one revived sensor while all the room is free |
| Decide at the revival, and keep that beside the catalog | Chosen |

Reading that code showed [an old lead](runs/review-of-old-labels.md#leads) to be true: `first_revivals` was never filled, so a revival took a row's coverage back to null if the depot had yet to hear of the query. It is filled again.

## A dead process passed for a copy (805652)
Its last packets reached its hub 10 s after its successor had first asked, and the hub vouched for it for 5 s more. The roots took that for a holder that had lived on for 10 s beside a rival.
They now keep apart what a report has proved and what a hub has only heard. Hearing counts once it has gone on for 10 s from the rival's first refusal, which is longer than any one packet is vouched for.

To count only proof would never name the copy of a depot that cannot confirm in, as with a full disk. To have the hub demand an echo would cost a depot its place while a backlog fills its link.
So the successor still waits out the vouching, and in one timing of 24 is stale for too long. That is kept as 805682.

## A hub's last word on its clock came late (845515)
A hub whose clock is right again says so once. It did that with a reading, which the leader dated by its arrival, 6 s later. It now says only that it agrees, which no delay can change.

## Fast starts add up (3010799)
The judge was wrong. It allowed a log 2 days of lead, since no single fault that a depot believes comes to more. But a start 26 hours fast and then one 8 days fast are each under 7 days ahead of the log.
It now allows the lead of any start that was within 7 days of its log, and counts each seed that needs over 2 days. It is [a limit](../docs/known-issues/limits.md).

## Others

| Bug | Cause | Fix |
|---|---|---|
| A discarded reading counted after a crash | The order was not saved with the config that let it count | It is in the note |
| Log time was 0.6 s ahead (837467) | A loss was logged at the end of a lease, and the next start set its clock there | A start waits out a log that ends within a lease of its clock |
| An image of a damaged disk showed no reset (6100037) | It had every covered reading, and took itself for the disk that had logged them again | That disk had also listed the loss, which the image has not |
| A new query's month was never filled in (848120) | A full disk gave up the gap that it needed, for good. But an open window cannot be passed over | The depot waits for room while that window is open |
| 5014313 | The judge. A full disk ends a rule at a report, and it took the word of one that had been lost | It passes over reports that the covering one did not follow |
| 5003793 | The judge. A note holds a former profile until a full disk can log it, so one log had a record more | Values are still compared then, and marks are not |

More room in reserve for what a depot has heard was planned for the last two. The real log already has it, and a disk that has lost even that is better off ending the rule.
That was then tried. With the full disk's case taken out of `Session::report`, `a_rule_that_ends_while_the_disk_is_full_stays_ended_through_a_restart_with_no_link` fails: a restart forgets that the rule was deleted. So the case stays.
Random seeds still give no disk a reserve, so only cases try the usual path.

Seed 7300039, whose roots took no changes, was the simulator's fault. It restored a backup that forked from the root's own `history`, and restored again before any leader had run.
It took the second file from the forked state, so the roots rightly waited for the hubs' longer one. A real root rewrites its file only once a leader has read the vault, and now so does a simulated one.
Seed 7300246 was [a bug of the budget](bugs/bytes-that-nobody-counted.md).

# A second reading of the judges that changed for 0.6

Someone who wrote none of them read the changes to the checker, the simulator's judges, the lab's gates and the outside check's judges from 179556e5 to be8ba250.
They also read each hunk of a test that removes an assertion. Nothing was built or planted for this.

| Change | Looser? | Verdict |
|---|---|---|
| A run may be missing while its depot shows `owed` | Yes, as the contract now allows | Only one that began and ended in the outage, and never in the last list |
| The checker follows a break, and excuses readings in its hole | Yes | A break with no lost disk and no full hub is itself a violation, and all that was copied must still be archived |
| Kinds such as `ArchiveLate` and `CountLate` | No | They only tell late from wrong. Each still fails the run |
| Log that a depot could not read excuses a run | Stricter | Only while its source shows those times |
| An excursion may be explained for less long, if its disk lacked log | Yes | It errs towards a page |
| A rule may outlast its end once for each disk that takes over | Yes | It rests on [a limit](../../docs/known-issues/limits.md), and errs towards a page. A node could tell the one plan that showed it, but not the pair of runs that the limit names |
| A clock's alarm may wait for a resting depot's next report | Yes | That depot cannot have heard of the step sooner |
| Rest waits while a step of the time is owed, or a debt is being paid at half the limit | Yes | Each has its own deadline or demand elsewhere |
| A depot with under an hour to report may be stale for two beats | Yes, by 4 s | Spacing causes it. It is late and not wrong |
| A test's check that the budget is short fell from 70% to 50% for two limits | Yes | It is a precondition, and a lower limit was added under the old figure |
| The guard on a restore after a backlog rose from 80% to 82% | Yes | **Wrong.** It hid [a regression](../bugs/restore-after-a-backlog-passes-78-percent.md) |
| The long storm has no gate on others' lag | No | That variant is new, and the others keep theirs |

## The last changes

Another reader did the same from be8ba250 to 4219b77f, again by reading alone.

| Change | Looser? | Verdict |
|---|---|---|
| The checker follows a hole with no break | Yes | The archive may lack a batch only if its source says so, and faults struck its depot and two hubs. **Wider than its words:** any other hub stands for the watcher, and a path that drops in the last 30 s excuses all the time before |
| A depot that then breaks may be stale while the archive is away, and a new disk may take readings that turn pending | Yes | The guide to the API has both. The first needs a break at that very coverage |
| No row is demanded for a window whose every term was taken back | Yes | It has no true row |
| If one of two replays owes, both are made to, and owed runs are masked | Yes | Values are still compared, and the judge of excursions demands those runs |
| An alarm may wait 2 s more, and the time with no leader, for each election after the first | Yes | Late and not wrong. The 2 s is the step in which waits are committed. The guide does not give it |
| A note is judged by the windows that the roots had, and a window that slow roots end owes no page | Yes | Only for an excursion that was owed nothing before that change |
| A run that is too short may be listed beside log that is shown as `unread` | Yes | **The promise was weakened with the judge.** The list marks it, and it errs towards a page |
| The outside check: owed runs, a clone during an epoch, a sliding query's start, notes by rule, and pending readings at a new disk | Yes | Each is bounded by what the product itself states, and every debt must be paid in the end |
| The outside check let the reader be refused during an epoch | Yes | **Wrong.** The judge had followed the product, against the promise that only answers are refused. 52ce95f0 mends the reader, and puts the judge back |
| The outside check's stored record has no reply that breaks `reader_late` | No | A live run still fails on one, and that is a known issue |
| A test of a queue times the logged release, and not a reading's counting | Yes | It still tells 10 s from a broker's 60. It no longer bounds the 12 s until that reading counts |
| A queued message with no time now counts after a move | No | The test demands the new behaviour as exactly as it did the old |
| The guard on a restore after a backlog fell from 82% to 80% | Stricter | It undoes the wrong change above |
| The checker orders one millisecond's readings by their receipts | No | It knows more, and a test rejects the other order |

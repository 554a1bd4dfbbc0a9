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

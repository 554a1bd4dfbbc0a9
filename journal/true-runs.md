# Late readings give the true runs

**Status.** It stands, as amended by [owed rechecks](owed-rechecks.md).

It replaces the rule of [the first design](excursions.md), that late readings never split or remove an excursion.

## The problem

After an outage a gateway sends its live reading, and then its backlog, oldest first. A batch that ends warm makes a run that reaches the live reading, and that run was kept for good.
It needed no fault. An outside test saw 3 warm minutes listed as 501. In another, a note on a run at 9 °C also covered a later thaw at 25 °C, which paged nobody. With random runs in batches of 97, 67 of 112 true excursions were missing.
The judges did not see it, because they accepted any listed excursion that overlapped a true run.

## The design

**A depot restates each stretch that late readings change:** "between these times the runs are exactly these". One function applies that to the roots' list and to the depot's.
An excursion stays with the reading in its id. So a note stays on what its author saw, and a part that is split off is new and pages.

| Choice | Why |
|---|---|
| Reading stops once unchanged readings span `for`, and the list supplies the rest | To read every run whole makes a long run that comes in batches cost the square of its length |
| After a split the parts are read whole, up to 100,000 readings a side | The list cannot say which part had the extremes |
| Under a rule that was put later, at least 1,000 readings are read | Its run may be listed only under the version before, so there is no edge to take. Borrowing that version's edge fails if it has just withdrawn the part |
| A run carries a *proof*: sure, thin, if listed, or if longer | The first draft had two flags for unread edges, and a count. It had no place for a run from before the rule, one that has only stood, or one beside a gap. An edge needs no flag: a run that touches it says so |
| Stretches are never joined | Applying them in turn gives the same list. Joining needs a second pass, or reads a long run again for each |
| While a depot looks back, it reads the touched stretches again and sends only the result | Events are then told twice, and an old restatement would bring back a disproved run. Composing restatements was the other way, but their unread edges refer to a list that the depot does not have. Owed history can use the same function, `restated_afresh` |
| A value that stood, and whose end then shows it short, is withdrawn, though all came in order | Otherwise the list depends on the timing of batches. The depot says so, and not the root, so that a log of 0.5.0 replays to the same list |
| A late reading's value goes into an earlier version's excursion with the same start and end | Leaving that as it was would hide the value, since the new version lists no twin |

`Found` and its widening, `merge_into`, stay, since looking back needs them. `note_part`, `cut_around` and `widen_under_other_version` are only for replaying a 0.5.0 root's log, and are in `earlier_merging.rs`.
An excursion keeps `reaches_to`, since one that is open at an upgrade must be cut no sooner than that.

## What else was rejected

| Option | Why |
|---|---|
| Bridge no long step between readings | It hides a thaw whose probe lost power |
| The depot waits before it confirms | More state at a cursor, and the list lags coverage. Only the page of a thin run waits |
| The earliest part keeps the id | A note moves to a run that nobody saw |
| An age for imports, or no flag | A longer outage would lose its page. A logger that is added on arrival must page for its journey |

## A gap is never an answer

Searches took missing log for "no reading". Intake guessed which gaps a rule might need, and explanations fetched nothing, so a rebuilt depot paged for a defrost.
Now a step names the gaps that stopped it, and is thrown away while one may yet be fetched: 15 s for a run, and 5 s for a spell. A start that was told without its spell is explained again when the log has come.

Making a gap an error was the first plan. That ends the session, and needs every search to know what has been given up. A dry run before each report would double the work of any depot that has trimmed its log.
With equality demanded, 5 of the first 300 seeds had an excursion with only bounds though hubs had its log, before this change.

## Marks

An event's place among reports decided whether it was past its rule's end, and hubs join reports. The depot now marks a belated event, and only if the log says that its readings were passed on or pending.
Imports are marked in the same way. A mark is an event of its own, so other events cost nothing more.

## What it costs

A month of 8 sensors at a reading a minute, 345,600 readings, was sent oldest first in batches of 2,000 behind live ones. These are test builds on a busy machine, run alternately.

| | Seconds until covered | The depot's processor seconds | Excursions listed |
|---|---|---|---|
| 0.5.0 | 13.0, 14.4, 13.6 | 9.7, 11.1, 10.3 | 28 |
| With restatements | 15.9, 12.9, 14.0 | 10.7, 9.9, 10.2 | 325 |

Readings in order cause the same events as before, unless a value that stood is withdrawn. The wait for a gap can leave a depot stale just after a rebuild, which seems to be why 1 of 400 new seeds was late.

## What the tests found

- The property test, with equality after every batch, found one bug in the new code: a run that a relabel had cut was confirmed again from its new start, and listed twice. It is now told as `Found`, which the roots cut.
- A real trace of 10,270 readings from a vaccine fridge gave SQLite's runs under four rules, with and without a `period`, by day and by hundreds, in four orders behind a live reading: 64 cases of 64.
- That trace, shuffled, made a backlog of over 200 kB, which takes a quarter of an hour at a small fleet's limit. Most readings only filled in a run. A stretch is now restated only if its runs differ from those of its older readings.
  Sixteen copies of the trace under one rule, four of them shuffled, had not been covered after 400 s at that limit. They now take 121 s.
- That saving had a bug, which 2 of 2,000 seeds showed with no fault. A track that read its run again dropped extremes that no checkpoint had told of, since only a restatement made it tell them first. The property test had missed it, because its readings seldom make a long run in order.
- Telling again only of the starts in a step was not enough. A spell that turns beside a gap also moves the explanations of earlier starts, so those ranges wait, and are told again too.
- An outside test raised a rule's `for` while a false run was listed. The true run was too short for the new rule to tell of, so the old excursion was never corrected. Under a rule that was put later, a restatement now has its short runs too.
- Passing readings on newest first lists no false run even for a moment.

## What the kept plans showed

Eight plans and seeds were left. We looked for one state that they shared, and found none. Three were of two readers that had seen different logs, and did not keep that fact.

| Plan | Cause | Cure |
|---|---|---|
| 5006026 | A look back gave up a gap, and nothing remembered that. So did a late reading's stretch | The depot **owes a recheck**: see below |
| 3008986 | A depot's list read a spell's end while its log had a gap, sooner than the reports did. The same end then changed nothing there, so the list did not count as ahead, and took the roots' older word | Any news of a spell puts a stay ahead |
| 1728 | A preview takes it that a run may precede it. So a sensor's very first reading "cut" that run, and a later session told of the cut again, when the true run had that start | A first reading shows that there is no run to find |
| 6100820 | An old image's part of a run was joined to the part that a relabel had cut, and the cut stayed. Its warm readings were then in no excursion | The cut moves to the end of what is joined |
| 6100724 | It was the first bug, which restatements removed. Under 4 timings of 300 the judge then missed that a run was resumed, since restored roots were covered past the retirement in one step | The judge goes by every report |
| 6100724, later | Once it did, 2 timings of 24 showed a true fault. One step had a relabel and an old image's later run. A depot leaves a relabel's cut to the roots, who make it at the report's end, so the first run stayed open and took in the second | The depot tells of the cut if a later run follows it |
| 6100269 | It had passed only for being given a vault. A rule ended while a depot had no sensor, so no cursor said that it was past that end. The rule then followed the depot's first sensor for one step | An event is dropped if the log had heard of the end before its step began |
| 930403 | The judge placed a rule's end a minute late. A hub had joined the reports of a disk and of its damaged self, which logs no reset | The judge follows both |

Plan 1381 passed under 300 timings, and under 400 more with its steps moved by up to 300 ms. One such variant failed on release 0.5.0, and its cause was still in the code.
A depot's list that is made afresh keeps an excursion whose id the roots gave. The first run that was found again took that one, however much later it was, since an open run overlaps all that follows.
The ids were then out of order, so the end of the next run did not find it, and the siren sounded for good. A kept excursion now goes only to a run that has reached its start. Only a unit test fails without that.

Seed 3000325 passes on 0.5.0 too, but fails at 8d167962, which drew it, and its cause was still in the code. A preview took its start from a look back that had begun before its rule was put, and so later than the rule's `since`.
The runs in between were not listed until it searched by itself. It now takes that start only from one that has all its rules, or begins no later. The seed passes at that commit with the second of those conditions, and a unit test pins it.

### An owed recheck

[The debt has since moved to the cursor](owed-rechecks.md), which also replaces the wait of 15 s below.

Each step and look back names the stays that a gap stopped. The depot saves that in its note before the report leaves, seeks the gap for a week, and then logs a `Recheck`. So the correction is in the log like any other, and needs no new event.

| Option | Why not |
|---|---|
| A look back does not end while a hub may hold the gap | The cursor would keep the fact for nothing. But every newer `for` query would wait for a dead hub, and late readings would still need a cure |
| Recheck at every fill, and remember nothing | A rebuilt depot would restate each long run for each piece of its week. A gap that has expired would never be sought |
| Go by the cursor's `hole` | It lacks a gap that was only slow to come, and does not say which readings met it |

The judge used to excuse for good any run of a stay that had once lacked log, and only if no holder was up at the very moment of asking. It now gives a holder the usual 30 s to come within reach,
excuses only the runs that are no newer than the gap, counts each excuse that it needs, and allows none at rest once the log is in reach.

### A move or an edit of `when` in mid-backlog

The excursion that the backlog had paused in keeps its false length. We left that, since it is what the promises say: a version of a rule is judged over what was logged while it was in force, and runs go by stay.
To correct it, a depot would have to follow every ended rule for good, and a new depot would have to know the old one's readings. The rest of the backlog is listed and pages, which two cases pin, and the guide warns of it.

### Imports and rechecks in the simulator

One seed in five with rules now imports files, posts live readings as history, and rechecks. Of the first 400 such seeds, none had a wrong run or lost a page, and 15 paged for history. There were two causes.

- A run that another version of its rule may have too is listed only at the end of its report, and so came after the mark had been read. The mark is now kept for such a run too.
- A look back dropped the marks of its events, and its fresh restatements took the mark of whichever event was last. It now restates what plain batches touched first, and then what history did.

A last seed was the judge's: history that had reached a live run was changed by a live reading, and rightly pages.

### A shorter wait for a gap

With the recheck owed, a report could stop waiting 15 s for a gap, which leaves its depot stale. We tried that on eight seeds with trimmed logs, of which seven were late.

| The wait for a run's gap | Late | Misstated for a while |
|---|---|---|
| 15 s | 7 | 0 |
| 2 s | 0 | 4, which first failed on their extremes |
| 2 s if only extremes are at stake, which `min_max_exact` shows | 6 | 0, though the judge must allow bounds beside any log that was fetched |

We kept 15 s. With 2 s, a rule that ends, a move or a lost disk in the next few seconds would make the misstatement last, and the source would have to say that a recheck is owed.
The third gained little. In the one plan that we traced, a later rule read its 1,000 readings into the gap, and the step then had nothing to tell. Those are read only in case an earlier version of the rule
has the run. A depot that knew a rule to have none could spare them, and that is what to try next.

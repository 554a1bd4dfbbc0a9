# What a note answers

**Status.** It stands.

After one outage, a note on a false run at 9 °C silenced a real thaw at 25. The roots had never heard of the run that it was written on, and placed it by overlap.
**A note now stays with the reading that its excursion began at, and stops a page only for what its author saw.**

## The judge came first

The simulator took any one note as the answer to a page, and excused a note that was on another part of its run. It now keeps what each author was shown, at a depot or at the roots.
A note covers an excursion only if that has the same id or the same start and, if it was shown as over, has become no longer and no further past its limit. The excuse is deleted.

On the unfixed code that failed both new cases, and 1 of 600 seeds: 286, where a note on a run from second 23 answered one from second 0. So the seeds seldom meet it, and the cases are needed.
It does not time escalation. Tests of the roots' state do that.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the roots learn the ids that a depot showed in an outage | A run that late readings restated is not owed, and goes with the present | Only those that have notes: reports take nothing from the depot's list, and a note may be written after the report has left |
| A note under an id that the roots lack | On the excursion with its first reading. It counts only if that begins there | By overlap, as before. Or on none: a moved sensor's run has another id at its new depot, and its staff have answered it |
| Whether it has got worse since | The depot says so when it sends the note, and the roots compare lengths | Sending the extremes that were seen: a note is in the history, and can gain no field |

**The cost** is that an outage in which many runs were restated has a larger first report: each restatement takes a heading and its runs, and none of those waits.
Readings in order, and a logger's uploads in order, restate nothing. We did not measure an outage whose readings were all shuffled.

One test demanded the old placing: it had a note from second 10 on a run from second 40, which its author may never have seen. It now demands the run from second 10.

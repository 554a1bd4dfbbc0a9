# Excursions that depended on how their depot came to tell of them

**How it showed.** Of 3,000 new seeds, eight missed an excursion, listed a false one or gave wrong extremes. Two older seeds did too. They had seven causes.
A run's events should be a function of the log. Each of these let something else in: where a report ended, which totals a rebuild began at, or how far a look back had got.

| Seeds | Cause | Fix |
|---|---|---|
| 600167, 102481 | A period confirmed a run after a relabel had cut it. Such an event is dropped unless a reading caused it, but that was judged by the sensor's last reading *in the whole step*. An outage and a relabel are enough | Ask the log whether the sensor read at the event's own log time |
| 100717 | A rebuilt depot starts from the hub's totals, which may be an hour old. A rule that came since took the gap before them for the start of a run, so the run was confirmed late, with a later start | The search notes that it met a gap, and the welcome is held until that is fetched. To fetch for every such rule would cost up to two days of log, or ten minutes at 16 kbit/s |
| 71154, 100252 | A run was taken for the repeat of another rule's whose *id* had the same start, though that one had been widened since | Compare the starts that they have now |
| 102920 | An old rule's run was taken for the repeat of a preview, whose start was only provisional | The root takes the events of finished rules first |
| 102652 | A late reading showed an open run to a preview that had yet to see any reading in order. It then reported no end, and the next run was joined to it | The track is in doubt from then, so the next failing reading is reported |
| 100252 | A look back told again of the end of an earlier run. That fell within a later excursion, which took its extremes | An end that is told again has no extremes. Its run is found whole anyway |
| 100209, 102281 | The judge. A sensor was retired before a rule began, but after the coverage of that time. The contract lets such a run be listed, and does not ask for it | It is optional |

Seed 102237 has the same shape as 71154, but was drawn anew before the fix could be tried on it.

**What the judges missed.** Three of the scripted cases failed only their own assertions, and passed the oracle. Two of those led to stricter judges:

- Any gap at the start of a log excused a late start. Now only one does that could not be fetched, or kept.
- An excursion could run on through a reading that had failed when it was the newest. Both the simulator and the checker now refuse that.

**Tests.** `sim/src/cases/listings.rs`. Each fails without its fix.

**Waits that added up.** A report waits up to 2 s for a look back to decide, and each change of the rules began that wait again. Changes that came faster kept a depot stale (seed 340219).
The wait now runs from the first session that has yet to report.
The preview that searches by itself brought a fault of its own (seed 1188). An earlier look back gets no slice meanwhile, and only a slice ended its wait.

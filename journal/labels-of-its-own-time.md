# A reading has the labels of its own time

It stands. It replaces "readings keep the labels of the version that they were logged under".

**The problem.** A relabel retires a sensor's number and gives it another. A reading that came afterwards got the new number, whatever its date. So two numbers could take
turns in one sensor's time, and every reader of the log took a turn for a relabel. Outside tests found five bugs of that one kind, none of which needed a fault: thaws that were withdrawn, hidden or
shattered, a defrost that paged, and an excursion that went to the next customer.

**Why the simulator missed them.** It drew relabels and disorder together, but its judge took the logged number as true, and cut runs at each turn just as the product did.
So we first wrote a judge that copies nothing: [one story is played on time and again late](../crates/sim/src/cases/on_time_or_late.rs), and the runs, labels, explanations and windows must be the same.
Release 0.6.0 failed 80 of its first 100 seeds.

## The options

| Option | For | Against |
|---|---|---|
| Mend each reader, as `rules test` had been | It keeps the contract, and a recheck would mend old lists | Stretches, spells, searches, owners and reports each need a patch. An import is still judged by the new limit, and one customer's December still counts for the next |
| **Number a reading by its own time** | It changes intake alone. An auditor wants the limit that held then | It changes the contract. A relabel that corrects a mistake no longer reaches a past that is yet to be imported |

## What it took

- [`own_labels.rs`](../crates/depot/src/own_labels.rs) picks the number by the time of each change, and keeps it between its neighbours' numbers. So numbers never fall as time rises, even at a depot that heard late.
  It looks across a retirement and a return too, since the sensor may have come back as another's. It does not look across a move, whose old stay has been released.
- A change that is dated over 5 s ahead of the depot is taken to have come when the log heard of it. Ignoring such a time altogether, as first planned, would give an import the new labels whenever two clocks differed by a millisecond.
- **Readings in order can now get a retired number,** as an import's do. The roots have cut that number's run, and would drop its end. We planned to log a `Recheck` with them. But a recheck always restates, under every rule,
  so a relabel of a whole fleet whose gateways lag by a second would send an event for each sensor and rule. The new record `Backdated` only has the rules take those readings as late, which costs nothing far from a run.
  It is logged before its readings, at one more sync for such a batch.
- A report waited for the roots to revive a retired number if its *stay* had a newer reading, which would now be after every late one. It goes by the unreported readings' own dates. And since a log may hear of a change
  seconds before that change's time, the roots keep an old number in every query up to that time. Otherwise each depot with a lagging gateway would have asked for a revival, and so for a new catalog.

## What it costs

A sensor whose clock is slow stays out of `latest` until that clock passes the relabel. Stretches that 0.6.0 mixed stay mixed, and an old image can still make one.
A run that spans a relabel, under a rule that does not read it, has the labels of whichever side was listed first, since an id never changes.

## Across a move

This is still open. A number is a set of labels at one depot, and the new depot has none for a sensor's earlier labels. The old one may not count the reading, since its stay has been released.
A move could give the new depot a retired number for each earlier set of labels, with the time at which that ended. A catalog has no place for such a time, and its type is in entries that are never rewritten.
It would also renumber every move, which the roots' replay of earlier logs, the archive and the simulator all follow. Only [readings that were already pending](bugs/pending-upload-went-to-the-next-owner.md) have been mended.

## A wrong judge

The simulator took two numbers for one run if their labels were alike. One seed changed a label three times with no reading between, and so back to what it was. The product cut the run, rightly, and the judge now does too.

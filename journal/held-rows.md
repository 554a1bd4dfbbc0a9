# Rows that were held for minutes

**Status.** It stands.

**Problem.** A half-hour run with power cuts (seed 73105) had a row 217 s behind one of its sources, and a two-hour run
(seed 903511) had one 168 s behind. A held row set the worst recovery time.

**Choice.** A value with a relative bound that moves in large steps is sent exactly. And when the root shares out a
relative allowance, it counts what each live cohort really uses, not what it has been told to use.

**What decided it.** Every held row in those runs' snapshots had a bound that scales with the value: a mean, or a
percentage. Sending such values exactly left the mean share at 0.324%, against 0.325% before.

## The two headline figures were not the length of a hold

We listed every hold in both records, with the rows in the kept snapshots and the faults around them. The first hold was
seen for only 27 ms. The figure says how far a row is behind a *source*, so it includes the whole absence of a depot
that returns during the hold. Of the periods in which a row fell over 12 s behind, the longest were 84 s and 83 s. They
had two causes.

## A dead hub's width stays with an absent depot, while the bound shrinks

Depot d0701 went offline at 1,503.8 s. Its hub lost power 21 s later, while nearly all hubs were throttled, so by our
reading of the code it had not parked the depot. The root then knows only the hub's interval less the exact values of
the depots that left, so all of the interval's width remained. That was 0.26, on a sum of about 15 that is wanted to 1%.
Whenever the sum was under 13, the row was held. The last hold ended at 1,755 s, the second in which d0701 came back.
The width had saved no traffic, since that sum moves in whole units.

| Option | Verdict |
|---|---|
| Narrow the dead hub's interval at the root | This cannot be done. Only the dead hub and the absent depot knew the value. |
| Grant less to every mean whose count can change | Means that change slowly would pay in every beat, and extra bytes are what throttles hubs. |
| Have the root keep each row's lowest recent bound | Not built. It needs state for every cell, and a round of grants whenever that moves. |
| **Send a scaled value exactly if it moves in large steps** | Chosen. It needs no state, and each step would have left the interval anyway. |
| **Have a hub that is short of budget park a depot after 40 s, not 120** | Chosen, though it would not have saved d0701. A shorter wait would also park the many depots that are cut off for seconds. |

`traffic --seconds 200` gave a mean share of 0.325% before and 0.324% after, and 0.362% both times with
`--profile thrash`. Those fleets have few such queries, and **We did not measure the cost on ones that have many.** A
row whose bound shrinks slowly can still be held until the depot is back.

## One hub was granted what another had yet to give up

Sixteen rows of one region were held together for 8 s, though their counts were constant. After an adoption the root
lowers the permitted relative width for all hubs, and it worked out the new figure as if all of them narrowed at once.
But the adopting hub hears first, and a throttled third hub may not report for many seconds. The record cannot show
that. We saw it in simulation, by printing the parts of each held mean whose count had not changed. There were 4 in
3,000 seeds, each with a cohort still above the new figure.

A hold can still last as long as a throttled hub takes to report, if the bound shrinks under that hub's interval.

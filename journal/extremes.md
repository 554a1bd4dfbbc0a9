# Maxima over `latest`: merged at the hub, or kept per depot?

**Problem.** A sum can be subtracted when a depot leaves a dead hub's cohort. A maximum cannot. If the depot that held it
leaves, all that is known of those who stay behind is an upper limit. Once the live values fall below that, the row is
held, for as long as one depot stays away. Keeping each depot's maxima apart at the root ends this, but a hub then relays
them instead of merging. The model priced that at 0.13 points of share, and could not say what the holds would cost.

Both were built, as `--tune extremes=merged` and `--tune extremes=per-depot`. Maxima over *windows* are always merged. They
never fall, so a leaver's value can stay where it is.

## Measured

Real processes at `24d3aa9` plus the idle root links, 4 hubs, seeds 11 and 12, with all eight runs side by side on a busy
machine. Share is after the first minute. No run had a violation.

```sh
tiertrack-lab bench reparent [--variant with-depots] --hubs 4 --seconds 200 --seed 11 --tune extremes=merged
```

| Fault | Extremes | Share | Recovery | Rows held at once | Row-seconds held |
|---|---|---|---|---|---|
| A hub is killed, three times | merged | 0.46%, 0.43% | 0.5 to 1.1 s | 0, 0 | 0, 0 |
| | per depot | 0.58%, 0.56% | 0.5 to 1.2 s | 0, 0 | 0, 0 |
| A hub and its depots are lost, and one depot stays away | merged | 0.35%, 0.34% | **137 s, 133 s** | 32, 13 | 2,038, 1,128 |
| | per depot | 0.46%, 0.45% | 5.5 s, 1.3 s | 16, 18 | 71, 6 |

With merged extremes the rows were freed only when the run ended and the absent depot came back. Had it stayed away, so
would they.

## Choice

**Per depot.** It costs 0.11 to 0.13 points of share, as the model said. But recovery matters more than bytes, and a hub
that loses power together with some of its depots is an ordinary regional failure. It has two other uses: a depot gets the
whole allowance for these cells, and drill-down need ask only the twenty depots that lead a row.

Parking makes the first fault look alike either way. A depot that was already offline when its hub died had been split
off, so the rest moved as a whole cohort and nothing was subtracted.

## A wrong guess, and what the runs found

We expected no held rows at all with per-depot extremes, and saw up to 18, for up to 5 s. From the code, the cause was
national means rather than maxima: with only four hubs, one orphan uses more than the eighth of the allowance that is kept
back, so the other hubs must narrow, and their smaller grants waited up to 4 s for a pulse. A falling rate now goes at once.

## The loser is removed

Simulation seed 59164 held a minimum with no fault at all. It had drawn `merged`, and one lost packet made a depot move. The
new hub's report was committed a millisecond before the old hub's, and between the two nothing bounded the row from one side.
That is the weakness above and not a slip, so the setting is gone. Half of all seeds had been spent on it.

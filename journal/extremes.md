# Maxima over `latest`: merged at the hub, or kept per depot?

**Status.** It stands.

**Problem.** A sum can be subtracted when a depot leaves a dead hub's cohort, but a maximum cannot. If the depot that
held the maximum leaves, the root knows only an upper limit for those that stay behind. Once the live values fall below
that limit, the row is held for as long as any one depot stays away.

**Choice.** The root keeps each depot's maxima and minima apart, and hubs relay them instead of merging them. Maxima
over *windows* are still merged: they never fall, so a departed depot's value can stay where it is.

**What decided it.** When a hub was lost and one of its depots stayed away, recovery took 137 s and 133 s with merged
extremes, and 5.5 s and 1.3 s with extremes per depot. The price is 0.11 to 0.13 points of share.

Most of those values have since become [ceilings](ceilings.md), which wins back part of the price.

## Both were built and measured

Our traffic model had priced relaying at 0.13 points, but could not say what the holds would cost. So we built both, as
`--tune extremes=merged` and `--tune extremes=per-depot`.

The runs used real processes at 24d3aa9 plus idle links to the roots, with 4 hubs and seeds 11 and 12. All eight ran
side by side on a busy machine, and none had a violation. Share is measured after the first minute.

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

Recovery matters more than bytes, and a hub that loses power together with some of its depots is an ordinary regional
failure. Keeping depots apart has two other uses: a depot gets the whole allowance for these cells, and a drill-down
need ask only the twenty depots that lead a row.

The first fault looks the same either way, because of parking. A depot that was already offline when its hub died had
been split off, so the rest moved as a whole cohort and nothing was subtracted.

## A wrong guess

We expected no held rows at all with extremes per depot, but saw up to 18, for up to 5 s. By our reading of the code,
the cause was national means and not maxima. With only four hubs, one dead hub's cohort uses more than the eighth of the
allowance that is kept back, so the other hubs must narrow their intervals. Their smaller grants waited up to 4 s for
the root's next heartbeat. A smaller grant of this kind is now sent at once.

## The loser is removed

Simulation seed 59164 held a minimum with no fault at all. It had drawn the setting `merged`, and one lost packet made a
depot move. The new hub's report was committed a millisecond before the old hub's, and between the two nothing bounded
the row from one side. That is the weakness described above and not a bug, so we removed the setting. Half of all seeds
had been spent on it.

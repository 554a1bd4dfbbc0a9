# What a query will cost

**Status.** It stands.

**Problem.** One query can cost a hundred times what another does, and its author learned which only after saving it.

**Choice.** The root estimates from what it already has. A small model turns the query's shape into bytes: how many parts
hubs would report, over how many sensors, with how much allowance each. The eight standing queries that share most words with
it then show by what factor the model is out for such sensors.

**What decided it.** Four estimates in five are within a factor of two of what the root then measures, and it needs no message.

`tiertrack-lab traffic --hubs 40 --seconds 180 --warm-up 60 --estimates` estimates each standing query as if it were new.
Costs under 1 byte/s count as 1. The model's five rates were set by hand on seed 1, with 20 hubs.

| Workload | Estimated from | Within 2 times | Within 4 times | Sum of estimates over the true sum |
|---|---|---|---|---|
| Hard, seed 201 | The model alone | 75% | 92% | 1.24 |
| | **The other queries too** | 81% | 97% | 1.06 |
| Standard, seed 202 | The model alone | 77% | 96% | 0.94 |
| | **The other queries too** | 85% | 96% | 1.16 |

No query cost more than its `most_bytes_per_s`. These figures flatter the model, whose rates come from the same simulated
sensors. On other sensors the correction will matter more, and there is none until a query of the same aggregate has run for
a minute. The truth here is the root's own meter, which divides a report's bytes evenly among its values.

## Options that lost

- **The mean of the peers' ratios** came out 1.4 to 1.7 times too high in sum, since a peer that the model thinks nearly free
  gives a huge ratio. We use the ratio of their sums.
- **A trial on a few depots' logs** would see thresholds that no standing query has. We did not build it: it needs new
  messages, and would spend cellular bytes at every pause in an author's typing.

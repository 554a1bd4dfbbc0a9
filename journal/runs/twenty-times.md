# Twenty times Coldway on real processes

These two runs followed [the changes to the root](../twenty-times.md). The second had no violation, and missed only the
target for recovery. [Five earlier tries](many-machines.md#twenty-times-coldway) had failed.

We ran `generate --hubs 800 --queries 1000`, and then `reparent --seconds 570 --seed 7` [on many
machines](../../docs/lab.md#many-machines), with `watch --sample-queries 16`. Every depot's count was checked in every
answer. Every row of 16 queries, drawn by the seed, was checked in 69 snapshots. Roots started 95 s before the load, and
the rest 60 s before.

Machines were virtual, with 8 AMD EPYC cores and 32 GB, joined by tunnels with 1,500-byte packets and no added delay.
Their speeds differ by up to a factor of two. Three held a root each, one the watcher, and fifteen 2,000 depots each.
**Depots' logs were on tmpfs**, and the roots' on disk. Builds had 16 codegen units. No machine was lost. Both runs are
in [`runs.json`](../../benchmarks/scale/runs.json).

| | Target | First run, 3 machines of hubs | Second run (d11dc83), 6 of hubs |
|---|---|---|---|
| Share: mean, worst 60 s | 1% | 0.54%, 0.996% (**1.003%** with the gaps between samples) | 0.51%, 0.79% (0.89%) |
| Lag p50, p99, worst | p99 3 s | 1.2, 2.3, 33.8 s | 1.2, 2.2, 3.8 s |
| Recovery from 11 hub losses: least, median, worst | 0.72 s | 0.51, 0.79, **1.28 s** | 0.54, 0.68, **1.13 s** |
| Rows checked against SQLite, and wrong | | 225,277 and 0 | 225,277 and 0 |
| Depots with every reading covered at the close | all | all | all |
| Violations | 0 | **47**, of progress | 0 |
| Leading root | | 2.0 cores, 5.3 GB | 1.6 cores, 5.5 GB |

**The first run stumbled at both ends**, where 1.2 million sensors start or stop in one second. At the start, the hubs'
machines were 97% busy, depots left hubs that seemed slow, and up to 114 hubs were throttled for over a minute. At the
end, answers took over 5 s. Between the runs we changed four things:

- With all of a depot's sensors silent, an answer walked all its measures to find the rows affected. It is now stale in
  every row at once.
- Batches were bounded by the bytes just read, which may be the last pieces of a hundred large reports. They are now
  bounded by what has been decoded.
- A lone hub's configurations go in pieces, so that it decodes one while the root encodes the next.
- Hubs got twice the machines. Hubs' budgets also became a shared pool meanwhile. So we cannot say what each was worth.

**Lag leaves out the first 30 s**, because the lab owes a depot progress only after that. In the second run, coverage
was up to 5.9 s old (98th percentile of depots) for about ten seconds after the readings began.

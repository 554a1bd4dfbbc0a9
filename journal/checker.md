# A checker that shares nothing with the system

**Status.** It stands. [Bugs since](bugs/by-decision.md#checker).

**Problem.** The promises are about what clients see. A check that used the product's own types or aggregation would
repeat the product's mistakes. The checker also has to cope with Coldway's size: 108 million readings in 30 minutes, and
a stream of answers that carried 472 kB/s from each root when first measured.

**Choice.** The checker was written from the outside interface alone, without reading the protocol, the evaluator or the
daemons. It gets the truth by running each query's own text in SQLite, over pieces of each depot's readings. It checks
what it can while the run goes on, and the rest from a small record afterwards.

**What decided it.** Each reading is scanned only once for each query. Checking 7.2 million readings and 502,059 rows
takes 7.2 s, and the record of 150 s at Coldway's size is 2.0 to 3.2 MB.

## Getting the truth

| Option | Why or why not |
|---|---|
| One SQLite table, each query run for each snapshot | Not built. 300 queries times 30 snapshots of scans, and a held row has a coverage of its own, so even that is not enough |
| Aggregating in Rust | Not built. It would be a second evaluator, with a second SQL parser to be wrong in |
| **The query's own text over pieces**: one depot, between two coverages that some row states | Each reading is scanned once per query, however many snapshots there are. Rust only adds counts and sums and takes extremes |

The tests build their honest run from one plain table, so accepting it shows that the pieces equal the whole.

SQLite also says which sensors *can contribute* to a row. Each sensor gets a made-up reading at and beside every number
in the query's text, which needs no parser.

**A wrong guess.** We expected 32 databases on 32 threads to be independent. The first Coldway run
(`bench calm --hubs 40 --seconds 90`: 7.2 million readings, 69 snapshots, 502,059 rows) took 247 s in all for 120 s of
load, with 27 min 49 s of system time. SQLite takes one global lock at each allocation, for its memory statistics. Built
without them (`.cargo/config.toml`), `tiertrack-lab check` on the same record took 7.2 s, with 0.4 s of system time.

## Two passes

Recording the whole stream would take gigabytes. So whatever needs only the answers is checked as they come, and the
rest is reduced to each source's distinct states and 30 to 70 whole snapshots. Batches are stored without their values,
which the seed gives again. Records at `--hubs 40` were 2.0 MB for 150 s of `calm` and 3.2 MB for 150 s of `chaos`. The
price is that a value that is wrong only between two kept snapshots is missed. So half of the snapshots are saved for
moments when rows are held or sources change hub. [The simulation](simulation.md) checks every step.

## Interpreting the promises

- **Moving backward across roots.** Two streams run at different speeds, so the order of arrival proves nothing. An
  answer is compared with the newest one that any client had *received before it was asked for*.
- **Promise 6 (progress) is taken literally.** A depot whose hub fails has had a path through another hub all along, so
  it may not turn stale. That is stricter than the 12 s target for `blackhole`.
- **Staleness must come early.** Our own model of an honest system failed the checker at first. It turned depots stale
  at 10 s, so just before that it had to list sensors as silent that had logged within 3 s of `covered_to`. The two
  rules for `silent` can both be kept only by turning stale some seconds sooner. That leaves about 5 s in which to
  recover from a failure.
- **A lost reply** is resolved by sending the batch again and then reading its `logged_at` from the depot's log.
- **A reset** starts `latest` afresh for coverage *after* `reset_at`, not at it.

## Counting bytes

- Loopback's 64 kB packets would hide most headers of a large report, so the namespace uses 1,500 bytes and no
  segmentation offload.
- Samples are a second apart, and the governor's bursts came every 60 s (`flood`: mean 1.93%, but worst minute 1.73%). A
  window between two samples might hold two bursts. So the limit is held against the worst 61 s. That was 1.75%.
- With three Coldway networks starting at once, the kernel logged `percpu: allocation failed, size=16`, the size of an
  nftables counter. A link whose counter cannot be made goes uncounted. The lab now counts with quotas, which use
  ordinary memory.
- The lab first identified the leader as the root to which hubs sent bytes. When hubs were throttled into silence that
  found none, and `failover` killed nobody. The check of targets caught it ("recovery_ms was not measured"). Now the lab
  asks the roots.

[Later audits](runs/checker-audits.md) found many ways in which a bad system could have passed, and closed them.

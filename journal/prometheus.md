# Against Prometheus federation

**Status.** It stands.

**Problem.** Without tiertrack, Coldway would run a Prometheus at each hub and federate them. We needed to know whether
tiertrack is worth having instead.

**Choice.** We ran both systems on the same readings, through the same outages, with Prometheus both as documented and
tuned in its favour. The figures support building tiertrack.

**What decided it.** At equal freshness, tiertrack sends 17 to 24 times less into the control room. At equal ingress,
its answers are about 18 times fresher. After an outage its windows are exact, and Prometheus's stay wrong. All three
results hold on 3 hubs and [at Coldway's 40](#at-coldways-size). But Prometheus does keep the 2% limit if answers may be
about 9 s old (a figure between two of our runs). And when it scrapes every 2 s, its values are closer to the present
truth than ours. The plot is of 3 hubs. All that is of the standard workload. [The hard one](#on-the-hard-workload) widens the gap.

![Ingress against freshness, and both systems through a storm and a hub's death](../benchmarks/prometheus/plot.svg)

## Method

```sh
cargo build --release        # and install prometheus, jq and gnuplot
benchmarks/prometheus/run /tmp/runs && benchmarks/prometheus/summarise /tmp/runs
```

Each run is one `tiertrack-lab federation`: 3 hubs, 113 depots, 4,500 sensors, seed 1, the 300 generated queries, and
the `calm` scenario's readings and cellular drops. Prometheus is Debian's 2.42; tiertrack is commit 95983a5. The kernel
counts IP bytes for 180 s, after a warm-up of 90 s. *Age* is how far the answers are behind each connected depot, looked
at every 370 ms. Every 10 s, all 891 rows over `latest` are compared with SQLite over what the sensors have read **by
that moment**. The tables are in [`benchmarks/prometheus`](../benchmarks/prometheus).

Each depot is an exporter. Each hub scrapes its depots and evaluates 30 recording rules. The top scrapes only those from
`/federate`, with `honor_labels` and gzip, as [the documents](https://prometheus.io/docs/prometheus/latest/federation/)
advise.

| Queries | In PromQL |
|---|---|
| 260 over `latest` | The same query. A mean travels as a sum and a count |
| 20 counts of warm readings in a window | An estimate: the sampled count, added up over the window |
| 10 peaks in a window | The greatest *scraped* value |
| 10 counts of door openings | PromQL has no `previous`, so the exporter counts. An opening falls in the window in which it is scraped |

Prometheus was given: plain HTTP, while tiertrack pays for mutual TLS; metric names of two or three letters; no external
labels; values rounded to 0.1; rules that the queries share; and hubs that scrape faster than the top does. We ran it
two ways:

- **Documented**: that, with the defaults.
- **Tuned** (`--sparse --hold`): counts of zero are not sent, which needs `honor_timestamps: false`; and a rule that
  refers to itself keeps an absent depot's last values, as `latest` does.

## Calm

| System | Top and hub intervals, or beat | Ingress | Age p50 | Age p99 | Uplink, B/s | Rows out of bounds |
|---|---|---|---|---|---|---|
| tiertrack | 1 s | 0.51% | 0.6 s | 1.1 s | 204 | 0.6% |
| **tiertrack** | **2 s** (default) | **0.34%** | **1.1 s** | **2.1 s** | **105** | **0.9%** |
| tiertrack | 4 s | 0.25% | 2.1 s | 4.0 s | 56 | 1.6% |
| Prometheus, tuned | 1 s, 0.5 s | 11.9% | 1.9 s | 3.9 s | 2,245 | 0.6% |
| | 2 s, 1 s | 5.9% | 2.6 s | 4.1 s | 1,121 | 0.7% |
| | 2 s, 2 s | 5.9% | 3.5 s | 6.1 s | 560 | 0.8% |
| | 5 s, 1 s | 2.4% | 4.2 s | 7.5 s | 1,120 | 0.9% |
| | 10 s, 1 s | 1.2% | 6.7 s | 12 s | 1,121 | 1.0% |
| | 10 s, 10 s | 1.2% | 14 s | 26 s | 113 | 3.0% |
| | 30 s, 1 s | 0.41% | 17 s | 31 s | 1,120 | 3.3% |
| | 45 s, 1 s | 0.29% | 24 s | 46 s | 1,120 | 4.8% |
| Prometheus, documented | 2 s, 1 s | 7.5% | 3.0 s | 5.6 s | 1,121 | 3.4% |
| | 15 s, 15 s (its own example) | 1.0% | 22 s | 36 s | 75 | 6.9% |

- **At equal freshness,** about 4 s, Prometheus sends 5.9% against our 0.25%, which is 24 times as much. Prometheus
  never reached our default's 2.1 s here. But its p99 cannot be much under the top's interval, so on any machine that
  would cost it about 5.9% or more, which is 17 times our default.
- **At equal ingress,** our 0.34% lies between its runs at 30 s and 45 s, at an age of about 38 s against 2.1 s.
- **At equal uplink,** about 110 B/s, its answers are 26 s old against our 2.1 s.
- **A hub** took 0.19 of a core and 119 MB when it scraped every second, against 0.007 and 32 MB.

Rows are out of bounds for both systems because the truth moves while an answer is on its way, and some depot is nearly
always offline. tiertrack promises its bounds only over the data that it says it covers, which `tiertrack-lab bench`
checks. Documented Prometheus is worse because it leaves an offline depot out: one depot put the national pallet count
1.3% low.

## Outages

One region of three is cut off for 20 minutes, or its hub is dead for 7. Prometheus runs at 2 s and 1 s. Rows are the
mean of the outage's last ten looks. Windows are those of the ten one-minute queries that it touched, as answered at the
run's end.

| | Documented | Tuned | tiertrack |
|---|---|---|---|
| **Storm**: rows missing, of 891 | 85 | 0 | 0 |
| Rows out of bounds | 172 | 149 | 153 |
| Of those, with no mark on the row | 172 | 149 | 3 |
| Window rows out of bounds or missing afterwards, of 840 | 246 | 124 | 0; all exact |
| Their counts, as a part of the truth | 72% | 99% | 100% |
| **Hub's death**: rows missing | 85 | 85 | 0 |
| Rows out of bounds | 174 | 163 | 9 |
| Of those, with no mark on the row | 174 | 163 | 4 |
| Window rows out of bounds or missing afterwards, of 294 | 63 | 62 | 0; all exact |
| Their counts, as a part of the truth | 87% | 64% | 100% |

In a storm nobody can know what the region reads, and our values drift as far as tuned Prometheus's. The difference is
that our rows say so, and that the windows are put right afterwards. When a hub dies, our depots move and nothing is
lost.

Documented Prometheus goes on showing the lost region's last values as current for five minutes, its look-back. Then the
region drops out of every total: pallets in transit fell from 43,700 to 26,800 while the truth was 44,600. Tuned
Prometheus holds values through a storm, but drops a dead hub's region at once. Both had their rows back at the first
look after a storm, and 15 s after the hub's restart.

## At Coldway's size

```sh
benchmarks/prometheus/run-coldway /tmp/runs && benchmarks/prometheus/summarise /tmp/runs coldway
```

These runs had 40 hubs, 1,500 depots, 60,000 sensors and 5,022 rows. They were made at commit 327f930, with one root and
data on tmpfs. Each was run once, with one network at a time. Prometheus is tuned, and its hubs scrape every second.
[The tables](../benchmarks/prometheus/coldway) have every look.

| System | Measured for | Ingress | Age p50 | Age p99 | Uplink, B/s | Rows out of bounds | A hub |
|---|---|---|---|---|---|---|---|
| **tiertrack, 2 s** | 90 s | **0.35%** | **1.0 s** | **2.0 s** | 109 | 1.6% | 0.006 cores, 31 MB |
| tiertrack, 4 s | 90 s | 0.25% | 2.0 s | 4.0 s | 56 | 2.3% | 0.004 cores, 30 MB |
| Prometheus, 2 s† | 420 s | 6.0% | 3.0 s | 5.4 s | 1,103 | 1.2% | 0.28 cores, 129 MB |
| Prometheus, 40 s | 120 s | 0.32% | 21 s | 41 s | 1,120 | 6.0% | 0.24 cores, 118 MB |

† From the storm run: ages are of the depots that stayed connected, and rows are from the four looks before the storm.

Prometheus at 2 s sends 24 times what we do at 4 s, and 17 times our default, and is fresher than neither. At about our
default's ingress it is 41 s behind against 2.0 s.

| Counted as under [Outages](#outages) | Storm, 5 minutes: Prometheus | tiertrack | Hub dead for 2: Prometheus | tiertrack |
|---|---|---|---|---|
| Rows out of bounds before it | 62 | 94 | 69 | 86 |
| Rows missing during it | 0 | 0 | 86 | 0 |
| Rows out of bounds during it | 89 | 139 | 177 | 101 |
| Of those, with no mark on the row | 89 | 48 | 177 | 49 |
| National pallet count, against the truth | 100.0% | 100.0% | 97.2% | 100.0% |
| Window rows out of bounds or missing afterwards | 15 of 1,310 | 0; all exact | 31 of 786 | 0; all exact |
| Their counts, as a part of the truth | 100.0% | 100% | 98.3% | 100% |

Both had all their rows at the first look after either outage.

**We lose one comparison.** More of our rows are out of bounds of the *present* truth, both when calm and in the storm.
Our reading is that we spend the bound on saving bytes, so a second's movement takes a row over it, while Prometheus
sends exact values and has the whole bound to spare. And a short storm in one region of forty does tuned Prometheus
little harm: it has no calm windows here to set those 15 against, so some may be its everyday error.

**What spoiled it.** The machine was shared, with load averages of 60 to 650, so the runs were given priority.

- **One run was discarded**: Prometheus at 2 s, calm, before that priority was set. Its looks came up to 80 s late, and
  it showed 6.0% and a p99 of 9.8 s. There was no time to repeat it. In every other run each look came in its second.
- **Prometheus's 5.4 s is probably too high.** The same setting gave 3.9 s on 3 hubs that hour. That would still not
  beat our default.
- The outages are shorter than on 3 hubs, and documented Prometheus was not run.

## On the hard workload

```sh
benchmarks/prometheus/run-hard /tmp/runs && benchmarks/prometheus/summarise /tmp/runs hard
```

These are the figures that the README quotes. The script's commands were run once each at 7e2d0ce, on two virtual machines of 8 cores that ran nothing else,
with data on tmpfs. tiertrack had its archive and its rules. There are 11,098 rows over `latest` at 40 hubs.
[The tables](../benchmarks/prometheus/hard) have every look.

| System | Hubs | Top and hub intervals, or beat | Ingress | Age p50 | Age p99 | Uplink, B/s | Rows out of bounds | The largest hub |
|---|---|---|---|---|---|---|---|---|
| **tiertrack** | 40 | 2 s | **0.47%** | **1.1 s** | **2.0 s** | 117 | 4.9% | 0.014 cores, 32 MB |
| Prometheus | 40 | 10 s, 10 s | 4.7% | 19 s | 30 s | 120 | 14.5% | 0.11 cores, 106 MB |
| | 40 | 30 s, 10 s | 1.6% | 29 s | 48 s | 120 | 18.2% | 0.11 cores, 106 MB |
| | 40 | 90 s, 10 s | 0.55% | 58 s | 105 s | 120 | 25.7% | 0.08 cores, 106 MB |
| tiertrack | 10 | 2 s | 0.43% | 1.0 s | 2.0 s | 117 | 4.2% | 0.014 cores, 32 MB |
| Prometheus | 10 | 2 s, 2 s | 23.5% | 4.6 s | 6.7 s | 595 | 5.9% | 0.61 cores, 107 MB |
| | 10 | 10 s, 10 s | 4.7% | 16 s | 28 s | 120 | 11.4% | 0.09 cores, 103 MB |

At equal uplink, Prometheus sends ten times as much, and its answers are fifteen times as old. To keep the 2% limit they must be about 45 s old.

| Counted as under [Outages](#outages), at 40 hubs and 10 s | Storm, 5 minutes: Prometheus | tiertrack | Hub dead for 2: Prometheus | tiertrack |
|---|---|---|---|---|
| Rows out of bounds before it | 1,566 | 575 | 1,540 | 529 |
| Rows missing before it, and during it | 19; 2 | 0; 0 | 27; 181 | 0; 0 |
| Rows out of bounds during it | 1,649 | 698 | 1,812 | 552 |
| Of those, with no mark on the row | 1,649 | 358 | 1,812 | 386 |
| National pallet count, against the truth | 100.0% | 100.0% | 97.1% | 100.0% |
| Window rows out of bounds or missing afterwards | 404 of 2,208 | 0; all exact | 169 of 736 | 0; all exact |

**Three things flatter us here.**

- Prometheus had a rule for each query. [On the standard workload](#options-for-prometheus-that-lost) that cost three quarters more than shared
  rules. We did not look for rules that the hard queries could share.
- Most of its wrong windows are not the outage's doing. With no outage, 75 of 368 were wrong, since it sees one reading in ten. Scraping every 2 s, 4 of 187 were.
- Its machine had a load average of 20 to 35, because the servers work in bursts. Ten hubs at the same setting gave a p99 that was 2 s lower, and 11.4% of rows out
  of bounds against 14.5%. Forty hubs at 2 s would have needed over 20 cores, and were not run.

## What is fair to say against this

- **Prometheus does know.** Its `up` series showed the 38 absent depots as soon as our `stale` did, to the 10 s between
  looks. A panel beside the answers could show that. It cannot say which rows are affected, or up to when they hold.
- **Federation is not its only design.** A second Prometheus at each hub would hide a hub's death, at twice the ingress
  and uplink. An agent at each depot with remote write could fill in a storm afterwards. We measured neither.
- **The machine was overloaded** (32 cores; load average 50 to 135), which seems to have delayed Prometheus more than
  tiertrack. Bytes are not affected, but its ages under 10 s are too high: at 1 s and 0.5 s the intervals alone allow
  2 s. We ran the three fastest points twice and show the better. The other p99s were 4.8, 5.5 and 5.1 s, against 3.9,
  4.1 and 4.1 s.
- **Most points are a single run on three hubs.** Ages depend on the phases that three hubs happen to have. Hubs do not
  affect each other's ingress: 12 hubs gave 5.94%, as 3 did. One region is a third of this fleet and a fortieth of
  Coldway, where national totals would be less far off, and so harder to catch.
- **Start-up is left out**, which favours tiertrack: Prometheus has next to none. Hour-long windows were kept but not
  judged.
- **A cut-off depot of ours tries harder.** Over the storm run our mean uplink was 239 B/s, counting packets that were
  dropped.

## Options for Prometheus that lost

- **A rule for each query** (`--per-query`), the obvious translation, takes 283 rules and 10.4% at 2 s, against 5.9% for
  rules by product line and unit that the queries share. Using it would have flattered us by three quarters.
- **Protocol buffers** instead of text: one tuned scrape was 2,523 bytes against 2,540, both compressed. With zeros it
  was 2,810 against 3,216.

# Ceilings: maxima by their distance from the top

**Status.** It stands.

**Problem.** The root [keeps each depot's maxima and minima apart](extremes.md), each as precisely as the answer. They were
29 of the 57 bytes in a hub's report, and 59 of 179 in the hard workload, though few of them could be the answer.

**Choice.** For each cell a hub passes on the intervals of its two leading depots. Of the others it sends only a ceiling,
three eighths to three quarters of the way up to the second. A ceiling is sent again only when its depot rises through it or
the second depot falls through it.

**What decided it.** On uneven hubs with volatile sensors, a hub's report fell from 61.5 bytes to 46.5, and no row was held.

    tiertrack-lab traffic --hubs 8 --skew 1 --profile thrash --seconds 300 --warm-up 60 --parts --tune split=even --tune split=adaptive

## Why the hub decides

The first proposal was that a depot's slice should grow with its gap to the row's top. Only the root knows that top. When it
falls, as it does in every beat if a volatile sensor leads, the row would be held until word had gone down and new values
had come up. A hub instead uses the top of its own cohort, and lowers the ceilings in the very report that lowers the top. It
gives up some saving in national rows, where its own top is far below the row's. We did not build the version with the root.

Depots still send their own intervals, which costs them little beside their headers. So the hub can always send the real
interval, and does so when it parks a depot.

## The price

If a hub dies and one of its depots stays away, nobody can lower that depot's ceilings. A row is then held whenever its top is
below one. `--fault strand` does that to every fourth hub. Shares here include the packet headers of the time, 0.21%.

| Ceilings are under | And are lowered when the top is | Share, calm | Thrash | Held row-seconds for each hub, in 130 s | In 20 minutes |
|---|---|---|---|---|---|
| No ceilings | | 0.306% | 0.339% | 0 | not run |
| The second depot | within a quarter of the gap | 0.285% | 0.320% | 0 | 970 |
| **The second depot** | **below them** | 0.279% | 0.310% | 0 | 1,180 |
| The first depot | within a quarter of the gap | 0.277% | 0.309% | 0 | 2,270 |
| The first depot | below them | 0.271% | 0.300% | 44 calm, 24 thrash | not run |

These are single runs with seed 1: 12 hubs for 260 s, and 8 hubs for 2,400 s. In the two rows with a margin, new ceilings were
put lower, at a quarter to five eighths of the gap.

So a depot that is lost together with its hub, and stays away, comes to hold about one row at a time, where it held none
before. The row shows that it is held, and is freed when the top rises, or the depot returns or is retired. `--tune split=even`
sets no ceilings, for anyone who would rather pay the bytes.

It can happen sooner. With real processes, `bench reparent --variant with-depots --hubs 4 --seconds 200 --seed 206 --cellular` held rows
for 70 row-seconds, against a target of 200. Lag goes by the slowest row, so its p99 was 65 s. With `split=even` the same seed held
none and had a lag p99 of 3.1 s. That run, on a busy machine, had one violation, whose kind was not recorded.

Going by the second depot also means that no single depot's move or loss can hold a row.

## What else changed

Drill-down used to ask the twenty depots with the highest values at the root. Now the root leaves out those that provably are
not among them, and each hub asks the highest twenty of the rest.

## A wrong guess

We expected to save nearly all of those bytes, and saved about a third in a calm network. Changes became rare, about 9 a
beat among 2,700 values, but a rare change is expensive: it took 12 bits to say which value it was.

# What the first benchmarks found

Every run here is `tiertrack-lab bench …` with seed 1 unless it says otherwise, on one 32-core machine that was
compiling other things all the while. The runs are short, so start-up weighs more in their means than in a full run. No
run found a wrong value, a double count or a step backward. All that they found was about being late.

| Commit | Run | Finding | Afterwards |
|---|---|---|---|
| fe1598d | `calm --hubs 40 --seconds 90` | Throttled in 98% of answers, lag p99 29 s. The first full report emptied the budget for a minute | With the compact encoding and reports sized first: never throttled, 2.2 s |
| fe1598d | `chaos --seconds 100`, `reparent --seconds 100` | Two hubs never got past their first report in 210 s. Depots of a dead hub waited at a throttled one, while the hub shown for them was not called throttled | The first was not seen again |
| ad4b9e2 | `failover --seconds 115 --tune limit=100` | A new leader showed every depot as stale for 12 to 25 ms, with coverage 1 to 2 s old. Polling would have missed it; the stream did not | Fixed; no violation at 40 hubs |
| 88f91d1 | `failover --variant paused --seconds 115 --tune limit=100` | The same for 5.1 s, and recovery 6.1 s | No violation, 1.3 s at da097d5 |
| 88f91d1 | `blackhole --variant from-roots --seconds 115 --tune limit=100` | Recovery 7.6 s, so depots that had a path turned stale | No violation, 3.4 s at da097d5 |
| 88f91d1 | `chaos --hubs 40 --seconds 120 --tune limit=100` | A depot that is reset is shown as stale at once, before its 6 s. A root reached 675 MB | The first was still there at da097d5 |
| 54cde13 | `chaos --seed 5 --seconds 165 --tune limit=100` | Recovery 20.4 s after all three roots restarted, with a hub killed meanwhile | Not run again |
| da097d5 | `chaos --seed 6 --seconds 115` | Depots stale for 27 s with a path, while neither their home nor the hub shown for them was throttled | Open at that commit |

## At Coldway size

None of these had a violation.

| Commit | Run, with `--hubs 40` | Recovery | Lag p99 | Share: mean, after the first minute, worst 60 s | Also |
|---|---|---|---|---|---|
| 88f91d1 | `calm --seconds 120` | | 2.2 s | 0.56%, 0.38%, 0.80% | Uplink 142 B/s; 106 after the first minute. Both means miss their targets |
| 0303a12 | `thrash --seconds 120` | | 2.2 s | 0.63%, 0.44%, 0.87% | The worst minute misses 0.8%. Rebalancing 3.7% |
| 0303a12 | `flood --seconds 100` | | 13.3 s | 1.93%, 1.95%, 1.73% | Coverage at most 15.4 s old |
| 54cde13 | `storm --seconds 170` | 0.75 s | 2.2 s | 0.51%, 0.37%, 0.80% | Catch-up 9.2 KB |
| 54cde13 | `reparent --seconds 65` | 0.73 s | 2.2 s | 0.70%, 0.39%, 0.78% | One kill |
| 54cde13 | `failover --seconds 65` | 2.0 s | 2.2 s | 0.92%, 0.58%, 1.02% | One kill |

In the last two, "after the first minute" is the second half of the run.

## Five runs that failed together

At 1673ec4 we ran `storm`, `reparent` and `failover` at 40 hubs and two small `chaos` runs all at once, to save time.
All five failed with hundreds or thousands of progress violations, and recoveries of up to 104 s. Values stayed right.
The five networks shared nothing but the machine, they began to fail within two seconds of each other, and the load
average reached 3,500. We take the cause to be 4,700 depots syncing to one virtual disk, but did not prove it. Run later
with one large network at a time (and shorter, at a newer commit), none of that came back. The lab now reports
`slow_batches`, so that such a run can be told from a fault of the system.

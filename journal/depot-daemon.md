# The depot daemon: clients cannot hold up reports

**Status.** It stands.

**Problem.** A depot should fit in 20 MB and report every 2 s. Yet it must take batches of 100,000 readings, stream
exports and face clients that misbehave. On one thread, parsing or a walk through history would delay a report.

**Choice.** The depot has two threads. One owns the state machine, the log and the link. The other serves HTTP and MQTT,
and hands over only whole, parsed, authorised batches. Long work is done in short steps through one shared queue. That
includes telling duplicates from conflicts, since a resent batch can touch every segment, at 22 to 41 ms each.

**What decided it.** Under every load that we tried, coverage was at most 2,021 ms old, against 2,017 ms with no load.

## Measurements

A throwaway script loaded a release build of one depot with 41 sensors, on a machine with a load average of about 36.
Beside each load, a probe posted one reading and queried the root about 20 times a second. With a 2 s beat, coverage is
up to 2,000 ms old when nothing is wrong.

| Load, for 10 to 15 s | Probe's post, median / worst | Oldest coverage | Resident memory at the end |
|---|---|---|---|
| None | 1.3 / 20 ms | 2,017 ms | 15.3 MB, of which 1.3 is not the program's file |
| 20 batches of 100,000 | 1.3 / 159 ms | 2,021 ms | 15.9 MB (peak 30) |
| 8 exports of those 2 million | 1.7 / 11 ms | 1,998 ms | 37 MB |
| 4 clients resending 100,000 scattered old readings | 1.7 / 24 ms | 2,017 ms | 52 MB |
| 8 clients posting single readings flat out | 2.5 / 39 ms | 1,994 ms | 18 MB |
| 4 clients posting 249,000 bad items | 105 / 278 ms | 2,004 ms | 103 MB (peak 152) |

## What we had wrong

- **Freed memory is not returned memory.** After the big batches the depot first stayed at 40 MB, because glibc raises
  its `mmap` threshold to the largest block that it has seen. Pinning the threshold takes one line of `unsafe`, and
  brought that to 16 MB. The last row is not fixed: 65 MB stayed resident afterwards, probably from a reason string for
  each item.
- **A full disk hid readings that were already acknowledged.** On a 256 KB tmpfs the depot answered 507, as it should,
  but the root covered only 3 of its 18,351 readings until there was room. A report first wrote a record to close that
  stretch of the log, and when the write failed, the depot dropped its link. It now reports up to its last write, and
  then skips beats.
- **A wiped depot was admitted with the root paused.** If none of its readings had been covered, an empty log matched
  the hub's cursor. An empty log now never matches.

## Formats

- Decimals are rounded on their digits. Through a float, 1.0005 is just under the tie.
- For MQTT we use the packets of `rumqttc` but not its event loop. Its decoder fails on an oversized message, which a
  persistent session would then deliver for ever.
- Node-RED 4.1.18 with node-red-contrib-influxdb 0.7.0 wrote to a depot, by hand, in its 1.x, 1.8-flux and 2.0 modes.
  Telegraf itself has not been run. The tests send what we understand it to send.
- `cargo +nightly fuzz run readings -s none -a` (4.5 million runs in 90 s, JSON and line protocol) found nothing.

# The wire encoding

**Status.** It stands.

**Problem.** The first encoding was postcard, deflated message by message. `bench calm --hubs 40 --seconds 90` gave a
share of 1.54%, with hubs throttled in 98% of answers, and a steady uplink of 210 bytes/s. The targets are 0.5% and 120.
At a 2 s beat, 0.5% leaves a hub 140 bytes a report after headers, for 37 cursors, about 1,000 cells and 2,700 per-depot
extremes.

**Choice.** Messages state absolute values. All compression is in a lossless layer, an arithmetic coder with an adaptive
model, whose state ends with its connection. No bug in it can outlive a reconnection, and the protocol never has to ask
what the other end remembers. Both ends run one function for each message, which either writes or reads. [The
format](../docs/formats/wire.md) is documented separately.

**What decided it.** A hub's report became 57.9 bytes and a depot's 12.7. On real processes the share fell to 0.41% and
the uplink to 107 bytes/s.

## Options that lost

Deltas and varints would spend at least a byte on a key and a byte on a value. Most news here carries less than a byte
of information, such as "this maximum rose by the usual step, as did the three others that follow the same sensor".
Saying that cheaply takes an arithmetic coder, and a model that mixes several predictions. We did not build the varint
version to compare.

We wrote our own coder because `cabac` is LGPL, and general compressors frame each message with more bytes than a whole
heartbeat has. We need a coder that ends a frame in the fewest bytes, which takes 90 lines. The log [now shares
it](libraries.md).

## Where the bytes go

These figures are from `tiertrack-lab traffic --hubs 10 --parts` on a calm network, with the encoding as first written.
A field's cost is what is saved by encoding the same stream without it.

| Message | Bytes | Of which |
|---|---|---|
| Depot's report | 12.7 | changes 10.2, cursor 0.0 |
| Hub's report | 57.9 | per-depot extremes 33.5, `latest` 16.8, windows 4.9, all 37 cursors 0.2 |
| Heartbeat, at either level | 2 | |
| Depot's opening | 216 | |
| Welcome, with a configuration | 1,119 | |

That tool's clocks have no jitter. On real processes, `bench calm --hubs 3` (300 s, start-up included) now gives a share
of 0.41% and an uplink of 107 bytes/s; the steady figures are 0.33% and 93. In the tool, the costliest depot used 5.1 KB
to come back from a 20-minute storm, handshake included.

## What we tried next

These runs had seed 1, 3 hubs and a calm network. The figures are bytes in a hub's steady report and in a depot's,
unless the row says otherwise.

| Change | Before | After | Kept |
|---|---|---|---|
| Even widths, so that a middle stays a round number | 58.6, 13.0 | 57.0, 11.9 | yes |
| Counters that learn faster at first | 57.0 | 56.7 | yes |
| Mixer's learning rate doubled; halved | 57.0 | 58.5; 56.6 (but start-up is more expensive) | no |
| A list of recent first values, to refer back to (mean report in the first 20 s) | 440 | 428 | no: 30 lines |
| Two more contexts for first values (mean report in the first minute of thrash) | 209 | 202 | yes |
| A depot's configuration coded against its neighbour's (all of one hub's) | 28.5 KB | 24.5 KB | yes |

**The largest saving was not in the encoding.** The real uplink was 105.6 bytes/s where the model said 88. At that time
a hub answered every second report. After one acknowledgement has had to go alone, Linux sends the next at once, just
ahead of the reply that could have carried it. Clearing `TCP_QUICKACK` again after each read gave 93.1.

**A heartbeat at every beat** would find a paused hub 2 s sooner. It measured 112 bytes/s steady, but 126 over a 300 s
run with its start-up, against a target of 120. So the default was every second beat, until [we found room for
it](replaced/silent-hubs.md).

## Costs and risks

- **It costs CPU**, and at twenty times Coldway's size one thread cannot decode every hub's reports. In the traffic
  tool, which runs both ends of every link, the mixer was 31% of `perf`'s samples (4 hubs, thrash). Fewer contexts for
  quiet keys, and no mixing for bits that are nearly certain, cut its samples by a quarter (19,156 to 14,111) with no
  loss of compression. We had hoped for far more. Reading all of a bit's counters before using any gained nothing. The
  next thing to try is keeping one context's counters in one cache line. The figures above are from before this change.
- A frame cannot be read without all those before it, so a packet capture is of no use. `sim --trace` decodes.
- A bit that costs nearly nothing lets a tiny frame stand for any amount of work. Each byte now permits a fixed amount
  of decoding, and an honest writer pads its frame. Deflated data was first charged at 16 bytes an item, which by our
  arithmetic let a small frame become a gigabyte of lists.
- `cargo +nightly fuzz run -s none wire` made 860,412 runs in 3 minutes, without a sanitiser, and found nothing. It also
  checks that whatever a decoder accepts can be sent on unchanged.
- That fuzz target fell behind the format: once lengths started at 2, it cut every body in the wrong place. After a fix
  at ae5f41d, it made 568,223 runs in 150 s (libFuzzer with `-max_len=600`, no sanitiser) and found nothing.

# Compressing sealed segments

**Status.** It stands.

**Problem.** 400 days of a 40-sensor depot are 1.4 billion readings, and the target is 2 bytes each. Noise of 0.1 °C,
kept to 0.001, is 8.7 bits of entropy by itself. That leaves 7 bits for the time, the sensor, the batch and all waste.

**Choice.** Each field is predicted by a simple rule, and an adaptive binary arithmetic coder encodes the error.

**What decided it.** With ±5 ms of jitter in the timestamps, it takes 1.68 bytes a reading. Columns compressed with zstd
take 2.08, and miss the target.

## Options

The table gives bytes a reading over one segment, for 40 probes at 1 Hz with a compressor cycle and that noise.
*Columns* are each sensor's differences of value and second differences of time, as varints, plus the gaps between
batches. They leave out the order of sensors, which flatters them. A throwaway program ran `zstd` and `xz` on those
bytes.

| Jitter in time | Batch | Plain | Plain, zstd -3 | Columns, zstd -3 | Columns, xz -9 | Chosen |
|---|---|---|---|---|---|---|
| none | 40 | 4.70 | 3.46 | 1.36 | 1.19 | **1.13** |
| ±5 ms | 40 | 5.63 | 4.62 | 2.08 | 1.83 | **1.68** |
| ±20 ms | 40 | 5.63 | 4.71 | 2.33 | 2.07 | **1.91** |
| ±200 ms | 40 | 5.62 | 4.76 | 2.91 | 2.52 | 2.32 |
| none | 1 | 32.00 | 13.31 | 1.40 | 1.23 | **1.23** |
| ±5 ms | 1 | 32.00 | 15.26 | 3.06 | 2.40 | **1.96** |
| ±20 ms | 1 | 32.00 | 15.29 | 3.30 | 2.84 | 2.22 |

We wrote the coder first, on the strength of the entropy estimate, and made the table afterwards. Columns with zstd
would have been enough for clean timestamps. But they miss the target at the slightest jitter, and need a whole segment
in memory to give back one batch, whereas the coder streams in log order. It is about 120 lines of our own, so that one
function serves both directions and the two cannot disagree.

It misses the target in two rows. At ±200 ms the jitter is 8.6 bits of entropy, so nothing could meet it. With ±20 ms
and one reading a request, the request's own delay is stored for every reading.

On the **generated traces** four depots took 0.16 to 0.21 bytes a reading
(`cargo test -p tiertrack generated_traces -- --nocapture`). That is far better than the table because the coder finds
each probe's resolution from the greatest common divisor of its values, and doors and pallets seldom change. The noisy
probes above take 0.31 bytes at a resolution of 0.1 °C.

Compressing a segment, decoding it again to compare, and syncing took 48 to 87 ms with batches of 40, once in about 40
minutes (release build, on a busy machine). That is short against a 2 s beat, so it is done in line, with no thread to
race against trimming. Reading a sealed segment back took 22 to 41 ms.

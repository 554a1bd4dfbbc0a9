# How fast a depot takes readings

**Status.** It stands, but for the plain segments, which [were taken out](#plain-segments-were-taken-out). The target of a million lines a second on two cores was missed.

**Problem.** A depot took 200,000 lines a second, and vmagent 940,000. Only the depot waits for the disk, but a profile showed that it was short of processor time: nearly 10 µs a reading, where the target allows 2.

**Method.** [`benchmarks/intake`](../benchmarks/intake) sends to a depot of 4,000 sensors on two cores, and checks the root's answers. Sensors come in random order, which is the worst for the coder.
The processor time runs until a hub has its copy. All the figures here are from a machine with four to six times as many busy threads as cores, and one disk for all of them. So rates are low, and vary by a third.

| Where it went | µs a reading, before | After | What changed |
|---|---|---|---|
| Parsing lines | 3.5 | 0.4 | [A line's shape](../crates/intake/src/parse/known.rs) is looked up, and only its numbers are read |
| The range coder | 3.4 | 2.0 | An integer looks at the coder's direction once, and no bit decides a branch. The bytes are the same |
| The same | 2.0 | 1.5 | A segment that has just filled stays plain for 5 s |
| Series, judging and summaries | 1.4 | 0.7 | No allocation for a series that has its sensor, a quicker hash, and one reading of the clock for a batch |

Those are shares of profiles. The third row was built by itself, and the others together.

| Lines, 4 connections, 5,000 a request | Readings a second | µs each |
|---|---|---|
| Before | 143,000, 140,000 | 9.1, 10.7 |
| All but the plain segments | 232,000, 256,000 | 3.9, 3.7 |
| All | 289,000, 295,000 | 3.5, 3.4 |
| The last two again, with the folder in memory and 10 million readings | 439,000, and 539,000 | 3.8, and 3.3 |

| Three runs of each in turn | Before | After | µs each |
|---|---|---|---|
| JSON, 4 connections, 5,000 a request | 211,000 to 247,000 | 365,000 to 461,000 | 5.5 to 2.3 |
| MQTT, 1,000 a message | 141,000 to 177,000 | 313,000 to 403,000 | 5.6 to 2.3 |
| Lines, 1 connection, 40 a request | 8,600 to 12,100 | 9,700 to 13,400 | 20 to 16 |
| JSON, the same | 11,300 to 22,900 | 12,700 to 14,600 | 12 to 13 |
| MQTT, 1 a message | 11,100 to 15,300 | 11,300 to 13,900 | 10 to 10 |

The large runs of JSON and MQTT lasted only 3 to 5 s, so most of their packing came after the last reply. So it was in one run of lines that reached 989,000, with its folder in memory. That is a burst, and not a rate.
Small batches gained nothing that can be seen: each waits for one sync, and Mosquitto lets 20 messages share one.

**Why shapes are learnt.** A second parser would have to agree with the first on tags, retired names and series. The table only notes what the full parser made of a line in which every field was a reading, and a property test holds the two together.
It lives in the vocabulary, so a change of fleet empties it. A table for each batch would gain nothing, since a real batch has each sensor once. Lines with strings, escapes or unused fields take the full parser, and so do all at a depot that has a mapping for lines.

**Wrong guess.** That coding the log's batch was the cost. A batch is logged plain. But each reading went through the coder about seven times: packed, read back, unpacked for reports, for rules and for the copy, measured, and sent.

| Not built | Why |
|---|---|
| Keep seconds of a burst among the recent batches | At 56 bytes a reading, that is over 100 MB |
| Pack only when idle | It would flatter a benchmark, and fill the disk under a load that lasts |

**The floor, and what is left.** One thread judges, logs, packs, evaluates and signs, while the other core parses and is mostly idle. That thread needs about 1.8 µs a reading in a run that lasts, and then waits for the disk: once for each request, and several times for each segment.
A million needs packing on another thread, and one sync for all the requests that wait. The copy also falls behind such a load, by 22 s after 10 million. It needs two hashes of SHA-256 for each reading.

## Plain segments were taken out

Leaving a full segment plain for 5 s gained about a fifth (726d64d1). The last run of the outside scripts then sent 400,000 readings in 4 s to a disk of 4 MB. They had fitted once packed. Now they filled it, there was no room to pack, and the depot still answered 507 after 30 s.
Four runs in four failed. The change was reverted, and the script then passed. So the rows above that have it overstate this release. To bring it back, pack at once whenever the disk is short.

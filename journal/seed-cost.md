# What a simulated seed costs

**Status.** It stands.

**The problem.** A seed once cost 0.05 core-seconds, 0.66 at f9d8a73c, and now nearly 2 in the profile that tests use. A release is to be tried on 50,000 new ones.

## Why

It is not one slow part. Seeds 0 to 11 averaged nearly four worlds each, where there once was one: 2,280 simulated seconds, 3,800 committed commands and 113,000 checked rows.
And each second costs more, since reports now carry the records, which two hubs store.

`perf` with call graphs, over seeds 5000 to 5059, at `opt-level = 3`:

| Part | Of the time |
|---|---|
| Hubs, with their stores | 25% |
| Judges of rows, excursions and coverage | 22% |
| Depots and their sensors | 14% |
| The roots' links and commands | 10% |
| The roots' answers, which are made after every command | 8% |
| Decoding depots' reports a second time, for the judges | 4.5% |
| Working out values again without their notes | 3% |

About 30%, spread over those, is the wire's coder. The largest single function has 9%. The allocator, which was mimalloc already, has 8%, most of it one cache miss on its free list.

## What each change gains

Seeds 5000 to 5039, side by side on a machine that was overloaded, once each. Every line printed the same bytes.

| Build | Core-seconds a seed |
|---|---|
| `dev`: `opt-level = 1` | 1.73 |
| `release` | 1.33 |
| `opt-level = 3` everywhere, fat LTO, debug assertions on | 1.24 |
| `crates/sim/build-for-sweeps`: thin LTO, this processor's instructions, and a profile of seeds 0 to 99 | 1.08 |
| The same with `MIMALLOC_PURGE_DELAY=-1`, so that the kernel does not clear pages again | 1.00 |

The script's build checks no less. Overflow is still checked, and the workspace's one `debug_assert!` became an `assert!`. It also has one change of code, which was not timed alone:
the judge found a month by counting from 1969, and that was 0.7% of the profile. The last line's gain is more than the 2% that the profile gave to clearing pages, so some of it may be noise.

The script costs 39 core-minutes from nothing, and so pays only for thousands of seeds. Fat LTO cost 22, for 7%.

## What was left alone

**This is a miss against 0.66, and far from 0.05.** If the judges were free, a seed would still cost three quarters as much. The rest is the product, doing the work that is under test.

- *Judge only the rows that have changed.* At most 16%. But a row that fails to change is one of the bugs that the judges are for.
- *Pass messages without coding them.* Up to 30%. But their bytes decide the timing and the budget, so every seed would be another world.

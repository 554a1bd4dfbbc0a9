# A depot's memory is mostly code

**Status.** It stands.

**Problem.** `bench storm --hubs 40` at 54cde13 showed a depot at 20.9 MB, against a target of 20. `/proc/PID/smaps`
showed that it had written to only 2 MB. The other 17 MB were pages of the program and of libc, 13 MB of them code. One
program holds every role, and Linux maps the neighbours of each page that is touched. So a depot was charged for two
thirds of all the code, including the SQL parser's, and smaller caches could not have helped.

**Choice.** We build with one codegen unit and optimise libraries for size. A linker script moves the other roles' code
away from the depot's.

**What decided it.** The build profile took a depot's peak from 20.1 MB to 15.8 MB. The linker script later took it from
14,928 KB to 12,736 KB.

## The build profile

| Release profile | Code and constants (`size`) | Depot's peak in `bench calm --hubs 1 --seconds 45` |
|---|---|---|
| Cargo's default | 26.3 MB | 20.1 MB |
| Fat LTO, one codegen unit | 18.0 MB | not run |
| **One codegen unit, libraries at `opt-level = "s"`** | 17.7 MB | 15.8 MB |

We took the last. It is as small as LTO, and does not optimise the whole program again on one core after every change.
Either build of `tiertrack` took 11 processor-minutes. Our own crates stay at level 3, and we then put `ring`,
`serde_json` and the checker's SQLite back there too, as a precaution. In three `calm --hubs 40` runs each, a depot took
0.10 to 0.13% of a core afterwards and 0.10 to 0.12% at the [baseline](runs/baseline.md), and 14.7 MB against 17.2.

Stripping changes nothing here, because debugging information is never mapped.

The figure is resident size, so it counts pages that all depots on a machine share, and it varies with the kernel. The
runs at 40 hubs were on Linux 6.18, and those in the table on 7.3.

The heap is small. A depot with 163 sensors peaked at 1.3 MB of heap through a 150 s outage and query edits. Under
`chaos` a depot had 13.8 MB of the program and libc mapped, and 2 to 3 MB of its own. We could unmap the pages used at
start-up to lower the figure, but they are clean and shared, so no machine would have more memory for it.

## An unexplained peak

A depot still reached 22.6 MB in half an hour of `chaos` and 20.1 MB in two hours. For a few depots, the kernel's
high-water mark was 2 MB above any size that we sampled. We suspected backlogs, recovery of the log and the allocator,
and it was none of those.

**The 22.6 MB was not the release profile.** Those runs were built with 16 codegen units to save time, which adds 3 MB
of code.

**The rest of the peak was a batch that was sent twice.** In the two-hour run the high-water mark jumped by 2 MB between
825 and 911 s, about when the largest depots would first have filled a segment. To tell a duplicate from a conflict, the
log indexed every reading of the segment, at 24 bytes each. It freed the index at the next append, too soon for any
sample to see. We sent a depot 60,000 readings, and then the last 116 again, and its high-water mark rose by 1,616 KB. A
lookup now keeps only the readings that it was asked about, and the rise is 44 KB.

## The linker script

`/proc/PID/pagemap` showed that 9.5 of the 13.4 MB of code were mapped, in long stretches. The compiler orders generic
functions by name, so the root's lie among the depot's, and one touch maps 64 KB.

| One depot in `bench calm --hubs 1`, 12 s after launch | High-water mark, KB |
|---|---|
| b9b0116 | 14,928 |
| **[A linker script](../crates/tiertrack/grouping.ld) moves 4.8 MB of other roles' code aside; relocations are packed** | 12,736 |
| The same with `-C symbol-mangling-version=v0`, whose names give away 6.8 MB | 11,972 |

We did not take the last option, since it needs `rustflags`, which any `RUSTFLAGS` silently replaces. A program without
relocations would save a little more, but loses address randomisation. A second program for depots would be one more
thing to deploy.

[Hubs' and roots' memory](hub-and-root-memory.md) has an entry of its own.

# A depot's footprint

**Problem.** `bench storm --hubs 40` at 54cde13 showed a depot at 20.9 MB, against a target of 20. `/proc/PID/smaps` of
a running depot showed why. It had written to 2 MB. The other 17 MB were pages of the program and of libc, 13 MB of
them code. One program holds every role, and Linux maps the neighbours of each page that is touched, so a depot is
charged for two thirds of all the code, the SQL parser's included. Smaller caches could not have helped.

| Release profile | Code and constants (`size`) | Depot's peak in `bench calm --hubs 1 --seconds 45` |
|---|---|---|
| Cargo's default | 26.3 MB | 20.1 MB |
| Fat LTO, one codegen unit | 18.0 MB | not run |
| **One codegen unit, libraries at `opt-level = "s"`** | 17.7 MB | 15.8 MB |

We took the last. It is as small as LTO, and does not optimise the whole program again on one core after every change.
Either build of `tiertrack` took 11 processor-minutes. Our own crates stay at level 3, and we then put `ring`,
`serde_json` and the checker's SQLite back there too, as a precaution. In three `calm --hubs 40` runs each, a depot
took 0.10 to 0.13% of a core afterwards and 0.10 to 0.12% at the [baseline](baseline.md), and 14.7 MB against 17.2.

**Not done.** Stripping changes nothing here, because debugging information is never mapped.

The figure is resident size, so it counts pages that all depots on a machine share, and it varies with the kernel.
The runs at 40 hubs were on Linux 6.18, and those in the table on 7.3.

## An hour of faults

Two hours at Coldway's size were not run. `bench reparent --hubs 4 --seed 21 --seconds 3900` was, at 902550e, before the
smaller heap for the root: a hub killed every 50 s for 65 minutes, on a busy machine. It had no violation, and the worst
recovery was 0.79 s. From the second tenth of the run to the last, the largest depot went from 17.8 to 18.0 MB, a hub from
41.3 to 42.1, and the root, which keeps the settled windows, from 67.1 to 72.7. One depot peaked at 22.3 MB.

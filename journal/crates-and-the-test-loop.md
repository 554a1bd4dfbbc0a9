# A crate for each role, and where a seed's time goes

**Status.** It stands.

**Problem.** Depot, hub and root were one crate of 30,000 lines, and the simulator shared a crate with the benchmarks, which depend on the daemons. So any edit rebuilt nearly everything.
The release build took 8 min 46 s on 32 cores, since each crate was one codegen unit.

**Choice.** `protocol` keeps what the roles share, and `depot`, `hub`, `root`, `sim` and `check` are crates. One codegen unit is kept only for packages, in the profile `packaged`.

## The split

It was cheaper than we had feared. The roles shared only two functions, about how long windows are kept, and one test fixture. The simulator and the checker used nothing else of the lab.
The simulator's output was the same byte for byte on 150 seeds, and so were the full traces of three.

The price is that every `pub(crate)` in `protocol` became `pub`, so the compiler no longer finds dead code there. `cargo build --release` also gives a larger program than a package has.
We did not take the other way, of leaving one crate and only adding a profile: a depot could then still reach into the root, and an edit would still rebuild both.

## Why a seed went from 0.05 s to 0.66

| | At 489d221 | At f9d8a73c | Factor |
|---|---|---|---|
| Simulated seconds | 200 | 680 | 3.4 |
| Readings | 1,300 | 4,200 | 3.2 |
| Rows checked | 11,400 | 62,000 | 5.5 |

So most of it is more checking: a seed is now about three worlds, not one. The rest is in the product. The wire's context mixer is 26% of a profile, and each depot's report passes through it
three times, since the judge decodes it too. After that the profile is flat: B-trees 13%, the allocator 9%, the judge's own code 7%, and no other function over 2.2%.

| Change | Gain | Kept |
|---|---|---|
| Find a row's group by hashing its labels, and stop allocating in the check of retirements | It was 58% of a case with 400 groups, and is about 3% of an ordinary seed | Yes |
| `opt-level = 3` for seeds | 34.7 s to 26.7 for 60 seeds, one run each on a busy machine. It costs a second build, of 15 CPU-minutes | No |

We had hoped for one bad function, and there is none. What is left to try is a cheaper mixer, which the root needs anyway, and giving the judge each report before it is encoded.

## A second look, at 1.2 s

The profile was still flat: the judges 22%, the mixer 20%, the allocator 8%, and the judge's decoding 4%. So most of the cost cannot be had back without checking less, and this was a miss.

| Change | Gain | Kept |
|---|---|---|
| mimalloc in `tiertrack-sim` | At most those 8%. It was not measured by itself | Yes |
| One job for each seed, and failures printed as they come | No core idles at the end of a run | Yes |
| A release build | 28.0 s to 19.6 for 24 seeds. It pays for its build only in a long run | No |

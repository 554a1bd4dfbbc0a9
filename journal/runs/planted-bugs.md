# Planted bugs, before release 0.4.0

Most had not been run since the redesigns. `crates/sim/planted/run` used to make a release build of each, and try seeds 250 at a time.
It now builds incrementally, tries the cases that `planted/likeliest` names, and stops at the first failure that the unpatched code does not share. Most bugs then took 10 to 40 s on four busy cores.

## The first pass

44 of 47 were caught as they stood.

| Bug | What happened | What was done |
|---|---|---|
| trim-open-windows | **Missed** by every case and 100 seeds. Probably the depot fetches from its hub what it should have kept | A new case |
| extremes-since-checkpoint-lost | **Missed** by the likeliest cases and 60 seeds. It had once needed 599 | A new case |
| hold-with-new-coverage | **Did not compile.** CI checks only that a patch applies | Mended, and caught |
| keep-hubs-at-a-silent-root | Caught only as a stale depot in one seed. Any change of timing can cause that, so it proves little | A new case |

**A redesign that recovers from more faults also hides more bugs.** And a seed that fails is weaker evidence than a case, since a planted bug draws every seed anew, and some new seeds fail anyway.

Each new case was seen to fail with its bug.

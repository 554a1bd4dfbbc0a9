# `./test` builds once, and waits once

**Status.** It stands.

**Problem.** `.ci/run` took 26 minutes on 32 cores, in stages that ran one after another. It compiled 19 of 20 crates twice, since tests turn on features that a plain build lacks.

**What bounds it.** These are single runs on a machine with twice as much work as cores, so they are only a guide. The whole was not timed.

| Stage | Cost |
|---|---|
| 671 tests of real processes | Every twelfth took 10.3 s in the mean, and about a tenth of a core. That is 9.6 minutes at 12 at a time, and 7.2 at 16 |
| 2,000 seeds | About 70 minutes of processor time |
| The simulator's tests | 22 minutes of processor time |
| The national rig; a minute of real faults | 21 s; 172 s |

**Choice.** One build makes the programs, tests and examples, and the programs are then run by their paths. The simulator's tests, the seeds and the lints have no deadlines, so they run at the lowest priority
on half of the cores, while the tests of real processes wait. Under 16 cores everything runs in turn. A failed stage no longer stops the later ones, so one run shows every failure.

Tests of real processes run 16 at a time. A network that is stopped for a moment does not hold its ports, and more neighbours are more likely to take them. So where the tests run as root, each gets a network namespace.

| Not done | Why |
|---|---|
| 24 or more at a time | The stages beside them would then be the bound, and browsers would start in larger crowds |
| The rig and the real faults beside other tests | It would save 3 minutes, but they judge how soon things happen |
| Installing packages during the build | It would save about a minute, and could replace the linker under it |
| The simulator's tests under nextest | At the lowest priority they could meet its limit of five minutes |

**A wrong guess.** `--bins --tests` was not enough: `cargo test` also builds examples, which took 42 s more in `./test quick`.

`./test quick` leaves out [the sweeps that take most of its time](../.config/slow-sweeps). It ran for 187 s after its build, on the busy machine and at low priority.
`migrate` is built at `opt-level = 1` in release, since a review found that it took 84 s of a build of 217 s. That gain was not measured.

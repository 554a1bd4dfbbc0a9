# Keeping a failing seed as a plan

**Status.** It stands, as amended by [unpinned timings](unpinned-timing.md).

**The problem.** About one new seed in a hundred fails. Any change of timing draws a seed anew, so its bug goes out of sight unfixed, and a test that expects it to fail breaks.

**The choice.** A failing seed is shrunk, and its whole plan is saved as JSON. When it stops failing, the same plan is played under other timings until it fails again.

| Option | Against |
|---|---|
| A scripted case for each | Ninety of them, before any is understood. A case depends on its timing too |
| The seed, and which of its steps to keep | It is lost when the simulator gains a fault, since that changes what a seed draws |
| **The plan itself** | About 6 KB each. A new field of a plan needs a default |

Each failing seed that release 0.4.0's lists name was shrunk before any fix changed timing. After the first fixes, 10 of about 90 plans no longer failed under their own timing.
After all of [the first batch](runs/first-fixes-of-0.5.md), 81 of 85 open plans failed under one of 300 timings. In the same time 6 of the 10 seeds that the tests set aside had stopped failing, none by a known fix.

The four that no timing brings back are in `plans/dormant`, and count as open. Seeds 825956 and 831105 are of worlds that have no plan, and stay seeds.

Reading the shrunk plans paid at once. Three were [one small bug](bugs/a-new-querys-oldest-windows-had-no-rows.md). Of the four in which an acknowledged reading "never counts", 818869 was traced: it is not lost.
Its backlog is still being staged out of spare budget, at 2,732 entries in 578 s, with `throttled` empty. The other three also upload over a day of history, under one hub.

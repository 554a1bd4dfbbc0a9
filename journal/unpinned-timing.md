# The tests pin bugs, and not timings

**Status.** It stands.

**Problem.** With `BURST_LULL` at 21 ms in place of 20, a review found 31 pinned results broken: 18 of 75 open plans, 8 of 18 expected seeds, 4 transcripts and a `known_issue_` case.
All but the transcripts broke because a bug had *hidden*. So every change of protocol ended in retiming by hand, and CI had gone red for that.

**Choice.** A known failure that does not come is reported, and fails nothing. A failure that is not known fails, as before. `crates/sim/redraw` says anew which are known.
This replaces the rule that an expected failure must come, and the folder of dormant plans, which are now open plans that pass.

## What keeps it strict

- An entry of `expected.csv` covers one violation, of one kind, in one seed or plan. An open plan covers only its own kind.
- Six kinds are "only late". The list is short on purpose: "a minute is over the limit" and "a depot has not gone home" are not on it, and are shrunk and listed like any loss.
- Any other entry needs an open plan, and a test demands that. The plan stays listed after its seed has stopped failing.
- A rise beyond chance is refused, for each kind and for both totals. It is a binomial's tail under 0.5%: from 0 to 8, from 3 to 15, from 8 to 24, or from 18 to 39.
  So is a fixed plan that fails as it did, unless that is lateness.

What it gives up: a new bug that shows in fewer seeds than that is *listed*, where it used to stop the change. Each draw is compared only with the last, so many small rises add up unseen, except in the file's history.
And a seed stops at its first violation, so lateness still hides whatever would follow it.
[A second reading](runs/review-of-the-redraw.md) closed these last two.

## Options

| Option | Why not |
|---|---|
| A generator for each link | It would have hidden every open plan while those were being traced. Its gain was not measured. We guess that it is small, since a message that is sent later shifts its answers whichever generator delays them |
| Pass any late seed up to a quota, with no file | A change that made one more seed late would leave no trace |
| Seek new timings for the open plans in each redraw | A plan that has hidden costs up to 100 runs, and its file would change under whoever is tracing it. `--plans` does that when asked |
| A wrapper in place of `should_panic` | It would have re-indented 38 tests while their bugs were being fixed. `crates/sim/known-issues` reads the tests' output instead, so plain `cargo test` still fails on a case that has hidden |
| Leave the pinned seeds in their cases | About 70 seeds, of which each fails in about one draw in 100 to 300, would have needed a hand edit after every few draws. They are now a table in `pinned.rs` |

Hand-written cases are not covered. One that fails after a change of timing is still for a person to read. None did here.

## The trial

With `BURST_LULL` at 21 ms, one run of `crates/sim/redraw` took 92 minutes of processor time with its build, on a busy machine. Nothing was edited by hand.

| Subjects that fail | Before | After |
|---|---|---|
| Only late | 15 | 15 |
| More than late | 3 | 6 |

It recorded four transcripts, and shrank four new plans to 7 to 18 steps. Of the 112 open plans, 39 passed and stayed open, of which 20 had been dormant. The simulator's 806 tests then passed, and one `known_issue_` case was reported as hidden.
The 26 seeds that either table names passed. The whole 2,000 were not run a second time. The draw is less new than we had guessed: seeds 805, 1022 and 756 still failed, since a seed keeps its faults.
Seed 1381 failed with "a depot and the roots differ on what is open", which no open plan had. Its plan is kept, though at 20 ms it passes under 40 timings.

With `archived-when-sent` planted, 60 seeds gave 170 violations. A redraw of 10 seeds and the kept plans then went from 3 failures that were more than late to 177, and was refused.

## The shrinker

It first tries each of 15 families of faults under the plan's own timing, which is cheap and shortens later runs. It then drops single steps, and then families again under 8 timings, for as long as any can go.
A trial of families by hand had taken one plan from 43 steps to 8. The gain of each pass by itself was not measured. A redraw gives all its shrinking a minute, and keeps longer plans if that is not enough.

# A second reading of the redraw, the single build and the checker's one history

Someone who had not written them compared 29a0faba with [the unpinned timing](../unpinned-timing.md), [the single build](../one-build-for-tests.md) and
[the checker's fix](../bugs/checker-cut-a-depots-truth.md). The question was whether all is as strict as it was. The scripts were read, and not run with planted failures.

## What was weaker, and is mended

| Found | Why it matters | Now |
|---|---|---|
| A world stops at its first violation, and the judges of losses run only at rest | A depot that can never report a reading is first "stale". A person used to name each late seed's cause, and the redraw took them unread | A late world is played again with no deadlines. It is only late if that passes, and otherwise has the kind of what follows |
| Each draw was held only to the last | Seeds that lose readings could go from 3 to 14, 31 and 55 with no refusal | Both totals are also held to those of the last release, 15 and 3. So 15 that are more than late are refused, however slowly they came |
| Nothing built the programs without the features that tests turn on | `./test` used to. Code that needs `fixtures`, or a feature of a library that only a test asks for, would have passed CI and broken a release | `.ci/lint` has `cargo check --workspace` |
| nextest left out the simulator's whole package, and only its library's tests were run apart | There are no others, but the first would have been skipped in silence | It leaves out only the library's |

Of 44 open plans that were listed as late, 33 failed under their timing. Played on, 32 came to rest with nothing wrong. In 848120 a depot never ends looking back, which its known issue had only suspected.
Of 15 late seeds, 10 still failed, and all were only late. So we had guessed that more was hidden than was.

We also thought of noting the lateness and carrying on in the same run. But a judge that fails skips the rest of its bookkeeping, so each of six would have had to change. The second run costs one world in some hundreds.

## What was as strict

- Every lint of the old `.ci/run` is in `.ci/lint`, and every stage of the old `./test` is in the new one. Each stage runs under `set -e` and outside any condition, and stages that are cut short fail the script.
- `--skip known_issue_` and the filter `known_issue_` make up all of the simulator's tests. `crates/sim/known-issues` passes only if every failure is a case that did not panic. Another panic, an open plan with another kind, or a crash fails it.
- Each seed that left the cases is in `pinned.rs`, with the same world.
- Each of the six late kinds comes from one line, which compares no value or count.
- The checker's one history is the one that already held at a run's end. It now holds for every answer, and the archive's log times are checked for more depots.

## What is looser, on purpose

- A new loss in a few seeds is shrunk and listed, and does not stop the redraw. From 3 to 14 is within chance, and a closer test would need more seeds. Whoever redraws must read the lines that say "more than late".
- An entry, an open plan or a `known_issue_` case covers a kind of violation, so another bug of the same kind in the same world hides behind it. That was so before. But one whose bug is fixed now stays until someone removes it.
- A `known_issue_` case still stops at its own violation, late or not.
- The simulator's tests have one limit of an hour, in place of five minutes each.
- The lab's runs in `./test` use programs that have the tests' features. `fixtures` only adds layouts.

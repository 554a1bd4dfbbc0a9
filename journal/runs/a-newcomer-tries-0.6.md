# A newcomer installs and upgrades to 0.6.0

The newcomer was a language model that had not seen the project. The machine had 32 cores and a load of 100 to 145, so no time here is a benchmark.
Each network had a network namespace of its own. No run found a fault of the product.

| Program | What it is |
|---|---|
| Copied | A release build of 10808c45, copied outside any checkout |
| Installed | `cargo install --locked --git … tiertrack` at e6ea7ca5. It took 14.5 minutes, with `nice` and ten jobs |
| Test build | The system tests and the debug program, built earlier that hour, after 86d3bdd5. The exact commit was not recorded |

## Every run

| What | Program | Outcome |
|---|---|---|
| `demo`, and then `reparent`, `freezer`, `outage`, `storm` and `thrash` | Copied, and installed | Both passed |
| The tutorial's `sh` blocks, then the example of `import` sent twice, then the reader's `record`, `report` and `ask` | Copied, and installed | Both passed. The second import gave 2 duplicates, and an unknown sensor 404 |
| The amd64 package, and `packaging/check` | Copied, and installed | Both passed, in a booted Debian 12 |
| `under_load` from 0.5.0, with `HUBS=2`: by a backup, in place, and with packages installed early | 86d3bdd5, run by the lead | All passed, with 75 depots, and 345,000, 380,176 and 378,168 readings |
| `same_afterwards` from 0.5.0, with seeds 7601, 7602 and 7603 | Test build | All passed |
| Both tests of `at_the_limits` | Test build | Both passed |
| The guide's upgrade by hand, 1 | Copied | The trial's own script gave a rule a `for` of 2 s, which was rightly refused, so it had no excursion. All 585 readings counted once |
| The same, 2 | Copied | Passed, with 601 readings |
| The same, 3, with step 3 as it is now worded | Installed | Passed, with 612 readings |

**The package was not built as a release's is.** A copy of `packaging/build` took the finished program in place of its `cargo build --profile packaged`, to spare a second build. So it was 20.3 MB, and that profile was not tried.

**The upgrade by hand** had three roots, two hubs and four depots from the `deploy` of 0.5.0. Each ran its unit's `ExecStart` without systemd, and the old program lay where the package keeps it.
A sender for each depot repeated each reading until it was acknowledged. In the end the senders' counts equalled the sources' `readings`, the sums of the windows, and the rows of `record`.
All depots were current within 5 s of the hubs' start, with no epoch and no alarm. An open excursion kept its id and its note.

Not tried: arm64, the page in a browser, the README's `cargo run` and `./test` from a fresh clone, and the reader's examples for pandas, Excel and Grafana.

## What stopped or misled it

| What | Mended by |
|---|---|
| No document said how to install with cargo | A line under "Install" |
| The upgrade's step 3 warned of a backup that "shows a hub as linked", but `backup` prints nothing of hubs | Waiting for `DOWN` in `status` |
| In two upgrades, `nodes` listed depots under 0.5.0 ten seconds after they were current. It looked like a missed switch. But hubs send such news at most every 15 s, and the list was right when the third run asked again | A sentence in the guide |
| In the demo's first seconds, `answers` says "0 of 113 depots stale" above rows that are "38 STALE". Those count depots with a silent sensor too | A sentence in the tutorial |

## A field for a source, on paper

Every link and step of CONTRIBUTING.md was true of the code. Nothing was compiled. It left out three things:

- A token with `--only` sees every field of a source, unless it is withheld by `sees_all_of`.
- `spell` takes a cursor apart with `..`, so a field that the wire lacks compiles. Only the wire's tests can notice, and only if they vary it.
- A cursor's field also goes in `Cursor::START`, and after the four that hubs read in totals.

## The changelog, and the size of the documents

The changelog was held to the subjects of the product's commits since 29a0faba, and to the differences of most guides. It lacked three steps: two new alerts, a seventh more memory for large nodes, and a null `no_readings`.
Its gains went from 4.6 kB to 3.2 kB, by naming small fixes by their kind, as earlier releases do.

`docs/` and the top-level documents had 924,677 bytes at 29a0faba, and 930,218 before this trial. A search for sentences that are nearly the same found a few dozen pairs, most of them a promise beside its guide, and those were left.
The real repetition was in the generated `docs/cli.md`, where 43 commands had the same four options. Giving those once saved 20.6 kB. The total was then 911,675. Without that page it was 844,321, against 846,065.

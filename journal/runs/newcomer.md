# A newcomer's trial of the documents

The newcomer was a language model that had not seen the code, and not a person. It had the README, ARCHITECTURE.md, CONTRIBUTING.md and docs/, and opened the files that those name.
It made two changes, as far as `cargo check --workspace --all-targets` and one test, and threw them away. It did not teach either to the simulator or the checker.

| Change | Size | Outcome |
|---|---|---|
| An aggregate, `spread(value)`, which is the maximum less the minimum | 4 lines, and 1 in a test | It compiled at once, and the property test against SQLite passed with it |
| A field of a source, `sensors`, from the catalog | 3 lines in 2 files | It compiled at once, but only after a search of the source. No test was run on it |

Both are of the easy kind. An aggregate with a new term, and a field that only the depot knows, were not tried.

## What stopped it

| What | Mended by |
|---|---|
| No document said how to add a field. The tour's link leads to `read/depots.rs`, which has neither the type nor the place that fills it, and seven structs are named `Source` | Steps in CONTRIBUTING.md. Those for a field that travels in the cursor were found by following `damaged_files` |
| The steps for an aggregate were in the middle of the tour, and CONTRIBUTING.md did not mention them | Moving them there |
| They sent an aggregate that is made of others to `figure.rs` and `bounds.rs`, and it needs neither | Saying which step can be skipped |
| They did not explain the property tests' `⟨ours¦SQLite's⟩`, nor name `forms.rs`, the tests of `ask`, or the list in the refusal | Naming each |
| `cargo nextest run -p tiertrack-query` began to build the dependencies again, since they get other features | A warning |

## Times

These are processor times, on a machine with several times more work than cores. [The split into crates](../crates-and-the-test-loop.md) has the earlier figures.

| Command | Already built | Processor time |
|---|---|---|
| `cargo check --workspace --all-targets` | Most dependencies | 5 min |
| The query crate's tests | Most dependencies | 3.5 min, and 3 s to run the one |
| The tests of real processes, to build | Most dependencies | 20 min |
| `cargo build --release` of `tiertrack` | Nothing | 38 min |
| `packaging/build amd64` | Nothing | 37 min |

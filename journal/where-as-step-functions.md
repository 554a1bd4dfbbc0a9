# A `WHERE` goes to depots as a step function

**Status.** It stands.

**Problem.** A query's true answer is what SQLite returns, including its rules for NULLs and type affinity. From the
same `WHERE` we also need to know which sensors *could* contribute, since that decides rows and coverage, and which of a
depot's cells are identical, so that each is sent only once.

**Choice.** The root decides the conditions on labels. It reduces the rest to a canonical step function of `value` and
`previous`.

**What decided it.** Only this form answers both questions with a test of equality. It turns a mean depot's 423 cells
into 272 distinct measures, and 20,000 random cases found no disagreement with SQLite.

## Options that lost

Neither was built.

- Running SQLite at each depot is right by construction. But it answers neither question, and the checker would then
  share code with the product.
- Sending the syntax tree means that "could this hold?" needs a solver, and `value > 8` is not recognised as
  `NOT value < 8.001`.

## Why it works

Columns are compared only with constants, so the set on which a condition is true is a union of boxes. With `NOT` pushed
down to the comparisons, unknown is simply false. Equal sets then have equal representations. A constant is converted to
thousandths by a binary search with SQLite's own floating-point comparison, and not by multiplying, because
`1.001 * 1000` is 1000.9999999999999. The cost is a size that is quadratic in the number of constants, which is why they
are limited to 200.

We measured with `tiertrack generate DIR --hubs 40`, and then
`cargo run --release -p tiertrack-query --example costs -- DIR`. A mean depot's layout is 6,280 bytes before
compression. An hour of a 35-sensor depot evaluates in 6.5 ms, which is 7 ns for each reading and windowed measure,
everything included.

## How it was checked

`PROPTEST_CASES=20000 cargo test -p tiertrack-query` passed at the first try, which proves little. So we planted six
bugs: NULL inside a range, an inexact `>`, `for` off by one, `previous` seen through a lost disk, trimming too far, and
text read as zero. Each failed a property test at the default 256 cases.

In two places we refuse a query instead of following SQLite. SQLite reads an unknown `"name"` as text, which turns a
misspelt column into a silent zero. And we do not trust its releases to print a long real number alike, so
`label = 1e20` is refused.

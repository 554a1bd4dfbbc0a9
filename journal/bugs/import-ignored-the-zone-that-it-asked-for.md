# `--zone` was accepted and ignored

**Found by** an outside test that took its cases from public reports and real loggers' files. Under `GMT -0600`, with `--zone America/Chicago`, every reading after the clocks went forward was an hour late. In autumn the refusal asked for the option that had been given.

**Cause.** The zones were compared in the first row alone, and the stated one was then used.

**Fix.** They are compared in every row, and where they part the file is refused. With `--overrule` the given one is used. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A logger that keeps its offset across a change of clocks must be imported without a zone's name.

**Test.** `a_zone_that_is_given_is_held_against_the_stated_one_in_every_row`, in `crates/import/tests/files/doubts.rs`.

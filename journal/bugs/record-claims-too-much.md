# The report, the record and the history showed missing readings as a clean record

**How it showed.**
- A day that began with 110 minutes at 14 °C was reported as "0 s above, 100% on record". So was a stretch that the depot lost.
- After a disk was lost during an outage, the report said that the depot had logged nothing, `record` named no loss, and the
  history was not `incomplete`.
- `record` was silent about a missing object at either end of its period.

**Cause.** The report never fetched the reading that stood at `--from`, and used lost stretches only to label gaps that it had
found by their length. A depot marked as lost only what came before its reset, which is dated by its last report. A hub took
any answer from the archive for a whole one. `record` looked for holes only between the objects that it had opened.

**Fix.** The report reads back by the longest wait. No reading stands past the start of a stretch that is lost, missing or not
yet archived. After a reset, a piece is lost until the new disk's first reading, and the depot says so of a history too. The
archive tells the hub what it lacks and how far it reaches. `record` checks the whole period.

**Tests.** `crates/tiertrack/tests/system/archive_gaps.rs`, on real networks; `crates/archive/tests/archive/doubts.rs`; and those
in `report/figures.rs`.

**Cost.** A report reads up to an hour more, or two periods. The time from a new disk's start to its first reading is called lost,
though nothing was logged in it. No format changes.

A loss of readings that had been uploaded late has [a fix of its own](late-upload-lost.md).

# A second page is missed between two maintenances

It is [open](../../docs/known-issues/wrong/a-page-between-two-maintenances-can-be-missed.md), and no fix has been tried.

**Found by** the simulator's judge of pages, in seed 139.

**How it showed.**

| Second | Event |
|---|---|
| 34.3 | The excursion pages |
| 72.5 to 74.5 | The first maintenance |
| 78.3 | The leader commits that the second page has fired. The simulated Alertmanager has paged nobody |
| 81.5 | The second maintenance is added, and begins |
| 81.9 | The date of one of its notes |
| 87.6 | It ends, and is resolved at 88.5 |

**Cause,** traced in part. The page was owed, and fired. By the code, it then reaches nobody only if `is_taken` is set. But no note is dated between the maintenances.

The likely one is that of 81.9, if it was dated ahead: `note_times` in `owed.rs` believes a note up to `CLOCK_TOLERANCE`, 5 s, before its date. It is listed before one of 29.7, which also suggests a wrong date. When it was really made has not been confirmed. If that is so, this is the same kind as [a fast clock's note](fast-clocks-note-stops-the-escalation.md), which can then stop a page as well as an escalation.

**Test.** The kept plan `crates/sim/plans/open/a-page-is-missed-139.json`.

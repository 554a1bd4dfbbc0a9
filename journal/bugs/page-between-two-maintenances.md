# A second page was missed between two maintenances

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

**Cause.** That note was dated ahead, as by a root whose clock is fast. A note was believed from 5 s before its date, so it inhibited the second page, which then counted as sent.
The second maintenance began before that date, and the note turned out to be one that stops nothing.

**Fix.** A note stops a page only from its date on. It is then known whether that lies in a maintenance.

**Tests.** `a_note_that_is_dated_just_ahead_stops_no_page_if_a_maintenance_begins_before_its_date`, and the kept plan `crates/sim/plans/fixed/a-page-is-missed-139.json`.

**Cost.** A note whose node is a few seconds ahead of the leader inhibits its alert that much later.

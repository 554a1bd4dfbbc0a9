# A review of the changes to pages, scoped tokens and the page

Someone who wrote none of them read them, and tried them on real processes.

## Found

- [A late reading voided the note on a repair](../bugs/late-reading-voided-the-note-on-a-repair.md).
- [The words of an earlier note left an excursion waiting](../bugs/same-words-left-an-excursion-waiting.md).

Both came from the new rule that a note can stop counting. Neither shows at 0.4.0, or without its trigger.

## Tried, and sound

- Sixteen sliding alarms, with readings 0, 3 and 12 s late. Timely ones raised no `too_late`. A breach that comes in the last 5 s of a row's only window may raise it beside `breached`, as the manual says.
- A customer's token keeps its history and excursions through a new column, an unrelated relabel, a renamed column and a move.
- A warm sensor changes hands: before its run is confirmed, in an outage, and before a rule's edit, a restart or a lost disk. Neither owner saw the other's value, at a root or the depot.

Nothing new was tried with a real Alertmanager, a restore, an upgrade or a browser. Those paths were only read.

## Changed tests and judges

| Change | Verdict |
|---|---|
| `explanations.rs` goes by `heard_to`, and not by coverage | Accepted. The old judge demanded a page when only log time had leapt, or before a logger's upload was due. It allows the longest `uploads_every` that the sensor has in the whole plan, which is more than it need |
| `an_explanation_ends_with_the_report_that_covers_its_end_however_far_that_leaps` is replaced | Accepted. It demanded that false page. The new one also demands the true page, on time |
| `shift.rs` asks the product's `is_waiting` | The old one was wrong, since a note can now stop counting. But the new one would pass if no note ever counted. `with_no_defrost_an_excursion_waits_until_it_has_any_note` now holds that side, though not under the simulator's faults |
| The two tests of `MaintenanceWindow::hold` are gone | Accepted. One demanded no page for what began before a window. `paging_tests.rs` has their other cases |
| The test of `Standing` no longer has a note | Accepted. That part is in `paging_tests.rs` |
| `avg(value)` became `avg(value < 0)` in `late_tests.rs` | Accepted. It had demanded silence on a true breach, which is now an expected failure |

## Leads

- A note at a cut-off depot, made after its siren sounded, does not count if the roots still showed the excursion as explained. That pages once too often.
- `renewed_at` is by the roots' time. If that steps back, no note counts until it has caught up.
- The former owner of a sensor that is still warm also sees the run that a later edit of the rule lists, though with no values.
- By its code, the page dims an excursion whose notes no longer count, and leaves it out of "Acknowledge these". It is still under the right heading.

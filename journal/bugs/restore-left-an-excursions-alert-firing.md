# After a restore, an ended excursion's alert fired on

**Found by** an outside test of restores.

**How it showed.** A column was added to the fleet while a fridge was warm, and the roots were restored. They listed the excursion again, with the present columns. Its first alert repeated for a week.

**Cause.** Leftovers were told by the excursion's id, and not by their labels. They were also looked for only once, which may be before the excursion is listed again.

**Fix.** An alert of a listed excursion is resolved unless the pager sends just those labels. Restored roots look again every 10 s while an alert names one of their depots and no listed excursion.

**Tests.** `restored_roots_resolve_an_excursions_alert_that_has_other_labels_than_they_give_it`.

**Cost.** Such an excursion still pages a second time, under its new labels.

# A loss in a log that is ahead was shown at its log time

**Found by** the fix for [a log that hid an outage](a-log-that-is-ahead-hides-an-outage.md).

**How it showed.** A log was 12 hours ahead, and an hour of it was lost. Readers of that hour said nothing, and named the loss only for a period 12 hours later.

**Cause.** Readers dated only the end of what is archived, and opened objects by the period's own times.

**Fix.** They also open the objects that were logged up to a lead later. A stretch that is lost or missing is then shown between the dates of the pieces on either side of it (`Leads::date_faults`). It is still shown at its log times too, since a sensor's clock may have been as fast as its depot's.

**Cost.** The stretch that is named takes in the piece after it. Near a lead, readers open more indexes.

**Tests.** `a_loss_in_a_log_that_is_ahead_is_shown_at_its_date` and `so_is_an_object_that_is_missing`.

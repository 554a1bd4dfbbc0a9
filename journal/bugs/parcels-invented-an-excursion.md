# A moved logger's one upload invented an excursion

**Found by** an outside test of excursions, with no fault.

**How it showed.** 288 readings came in one ordered batch at the new depot. One was warm, and an excursion of 21 hours was listed.

**Cause.** Those after `moved_at` counted at once, and the rest were cleared in parcels, oldest first. A parcel's last reading then had the first after `moved_at` for its neighbour, and with a `period` it stood until then. Late readings never remove an excursion.

**Fix.** If a later reading counts, parcels go newest first, and each is logged in one batch. Every reading then has its true successor when it is logged. If none does they go oldest first as before, and so are not late at all.
A parcel that was cut to size also skipped what it had dropped until the next round. It now carries on from there.

**Cost.** Such a parcel has up to 2,048 readings, and not 4,096.

**What was left.** Readings that are *passed on* still went oldest first, since their sender cannot know what the new depot has. That listed a false excursion too, with 5,000 readings.
Since 0.6.0 they go newest first, and [late readings withdraw](../true-runs.md) any false run that is listed all the same.

**Test.** `a_moved_loggers_one_batch_lists_no_lone_warm_reading`.

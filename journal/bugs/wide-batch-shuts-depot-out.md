# A depot acknowledged batches that no hub would take

**How it showed.** After 26 hours of one sensor under 450 queries, 28 hours under five percentiles, or 240,000 readings of a door under ten
rules, the hub refused the depot's report at every attempt, and nothing later counted.

**Cause.** Intake counted entries by measure, and the hub by the rows that those feed. Events were not counted at all, and went in one
frame.

**Fix.** Intake also cuts a batch short at a million rows, or 200,000 excursions. The four million that a hub took were too many: entering
them stopped a root on a busy machine for 14 s. For a log that already holds more, hubs and roots take every window that is kept of all the
depot's rows, and events go in pieces. Of a report with over four million events, the oldest whole excursions are left out. Over a million
newer ones remain, which is all that the roots keep.

**Tests.** `a_batch_is_cut_short_by_the_rows_that_its_measures_feed`, `a_batch_is_cut_short_by_its_excursions_and_not_by_its_rules`,
`a_backlog_may_have_every_window_that_is_kept_of_all_its_depots_rows`,
`a_backlog_with_more_events_than_a_hub_takes_loses_only_its_oldest_whole_excursions`.

**Cost.** A sender must send the rest of such a batch again. For a depot with over 200 rows, the roots may keep aside more than four million
entries. A depot of release 0.2.0 whose events do not fit in a frame gets out only once it has been upgraded. Other depots can be stale for
seconds while the roots enter such a batch.

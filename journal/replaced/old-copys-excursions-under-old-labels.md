# An old copy's excursion under old labels was never listed

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A tester put back an image from before a relabel, which logged a hot run before it reached a hub. The readings counted, and no excursion was listed. That happened in two ways.

**Cause.** [Reviving a sensor](old-copy-logs-under-old-labels.md) brought it back only into queries, so a rule that was put after the relabel still left it out. And if a restore had dated the end of
that number, the root dropped all its later events.

**Fix.** A revived sensor is in every rule. A query goes by the time of its newest reading, but a rule cannot: an old reading may be logged again after any `since`. A displaced depot that returns makes the same offer.

The date of an end is one disk's, so it is now the depot that holds back what follows it, unless the sensor was still working on its own disk then. The root takes any event that is later than the depot's
cursor, as it does after a plain retirement. A run that is still open is cut at that report, as it is there too. To move the date with a revival would not have done: a sensor is revived only once a
version of the fleet has retired it, and after a restore there may be none.

**Tests.** `a_rule_that_came_after_a_relabel_lists_an_old_copys_excursions`, `an_old_copys_excursions_are_listed_at_a_sensor_that_a_restore_has_ended`,
`a_period_confirms_no_run_after_the_end_that_restored_roots_are_told_of`. The simulator's checker had left such sensors out just as the catalog did, and no longer does.

**Cost.** Each later rule follows a revived sensor for good, at about 100 bytes in its depot.

# A note without labels took a restored root's sensor for its own

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A depot's note has no labels if it is from release 0.2.0, or if they are too many. When such a depot met roots that had started anew, or had been
restored and given another fleet, its readings counted under whatever labels those roots had for the name.

**Cause.** Without labels, the root's nth sensor of a name was taken for the log's nth, and nothing checked that.

**Fix.** They are still matched by position, but the match must be borne out. Either the sensor was added before the cursor in the roots' backup, so that it is the one which this
depot was told of. Or a digest of its labels is the same, which a config now carries where the labels do not fit. Otherwise the readings that these roots have yet to cover are listed as `lost`.
The note remembers up to when that number's readings are of uncertain labels, for any later restore.

**Tests.** `a_note_of_the_last_release_counts_readings_only_for_sensors_that_the_roots_cursor_vouches_for`,
`a_depot_with_too_many_labels_to_note_counts_readings_for_new_roots_only_under_the_same`.

**Cost.** Up to 5 bytes for each sensor in the config of a depot with over 5,000 different rows of labels, and 13 in its note. A depot that is upgraded from 0.2.0, and whose first
roots after that have started anew, lists its log as `lost` though the labels may be the same. So let each upgraded depot connect once.

**No bug.** A restore ends the excursion of a sensor that was relabelled since the backup, with `cut`. The restore puts the old labels back in force, which is a relabel,
and [a relabel ends a run](../../docs/excursions.md). A fleet that is applied before the hubs are back spares it.

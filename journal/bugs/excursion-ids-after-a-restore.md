# Excursions can have other ids after a restore

**How it showed.** A tester added two sensors one by one after a backup, restored the roots, and applied the last fleet. The two sensors' excursions, which had the same start, had swapped ids.

**Cause.** An id has the catalog's numbers for its depot, sensor and rule. Restored roots give those out again, in the order in which they are told.

**Still open.** The roots cannot learn the old order before the depot connects. Ids could be made of names instead. But those that have been given must not change, and restored roots
cannot tell which kind an excursion had before. So only what is added under this release could have the new kind, and a rule's name would need a digest of its terms beside it, since
a run that outlasts a change of rule is listed under both. That was not built.

**Test.** `known_issue_an_excursion_of_a_sensor_that_is_added_again_after_a_restore_can_have_another_id`.

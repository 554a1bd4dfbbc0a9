# Excursions can have other ids after a restore

**How it showed.** A tester added two sensors one by one after a backup, restored the roots, and applied the last fleet. The two sensors' excursions, which had the same start, had swapped ids.

**Cause.** An id has the catalog's numbers for its depot, sensor and rule. Restored roots give those out again, in the order in which they are told.

**Fix.** For a sensor that came after the founding, and after the upgrade from 0.2.0, the id has a digest of its name and its depot's in place of their numbers. Any backup of this release knows which sensors
those are. The others are in every such backup, and keep their numbers, so no id that has been given changes.

A review of the fix found that it missed a first sensor which had been retired and brought back since the backup. Restored roots give that a successor which is as old as itself, and is now taken for a later one.

**Tests.** `an_excursion_of_a_sensor_that_is_added_again_after_a_restore_keeps_its_id`, `a_first_sensor_that_was_retired_and_brought_back_since_the_backup_keeps_its_ids` and `the_ids_that_the_last_release_gave_stay_as_they_are`.

**Cost.** Ids have two forms. The snapshot has one more number. A request that has ids of the new form costs a digest of each later sensor's name.

**Rules.** A rule was still named by its number, so an excursion under one that was put since the backup came back under another id, or under another rule's, and paged again.
An id now has the number that the rule's name had at the founding, or at the upgrade, and otherwise a digest of that name. A run that outlasts a change is listed again under the same name, so that
listing has an ordinal too, which is kept with it. The tests are `an_excursion_under_a_rule_that_is_put_again_after_a_restore_keeps_its_id` and
`a_run_has_another_id_under_each_change_of_its_rule_and_those_of_the_last_release_stay`.

That costs a byte in the snapshot for each excursion, and a name for each first rule. A root that has yet to hear of an excursion can no longer work out what its id stands for, so it catches up before it
acknowledges one.

**What is left.**

- Restored roots cannot know of changes that they are not told of again. A run that was listed under two forms of a rule may then be listed once, under the first of its ids.
- An id that 0.2.0 gave changes if a backup from before its sensor or its rule is restored, and roots that start anew give new ones. A tester saw it with a rule, and
  `known_issue_an_id_that_the_last_release_gave_changes_if_a_backup_from_before_its_rule_is_restored` shows it. Two histories lead to the same backup and the same request to put the rule again: one in
  which 0.2.0 first put it, and gave it a number, and one in which this release did, and gave it a digest. Restored roots have only the backup and the request, so either answer is wrong for one of them. Giving every
  rule a digest at the upgrade would change those ids for everyone, with no restore. Going on with numbers would bring back the ids that belong to another rule.

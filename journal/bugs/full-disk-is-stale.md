# A depot with a full disk was stale

**How it showed.** A depot's disk filled. It reported what it had, and was then stale until there was room, though it had a path. No window that it had a part in could settle.

**The cause.** A report covers only log time that is sealed, and a seal was a frame in the log.

**The fix** is in `log/src/sealed.rs`. A seal for which there is no room becomes the name of an empty file, and the next one renames it. The depot stays current, its sensors show as silent, and it is not ready.

**Tests.** `a_depot_with_a_full_disk_stays_current` and `a_seal_that_needs_no_room_outlasts_a_power_cut`. The simulation now excuses a full disk only after it has refused a note.

**Cost.** A full disk shows in the control room as silent sensors, and no longer as a stale depot. Windows settle without the readings that it refuses, which amend them when they are sent again.

**Found in review.** Any note that could not be saved even with the reserve [stopped all seals](full-disk-refuses-configs.md), so a new query or token made the depot stale. But no log time marks such a change, and
a restart that finds the old config is like a depot that was away. Seals now go on. The test is `a_depot_that_has_no_room_for_a_new_query_stays_current`.

A change of the fleet still stopped them, since it is dated in the note, and reports past that date rest on it. Such a change is now *put off*: nothing is logged meanwhile, reports name the fleet of the saved note, and
the date moves on with each seal until there is room. A restart then finds just what was reported. The test is `a_depot_that_has_no_room_for_a_change_of_its_sensors_stays_current`. The cost is that a retired sensor
stays in `latest` until then.

**What is left.** The date at which a sensor gains or loses its period is built into the rules, and cannot move. And what counts after a reset or a restore must be on the disk before a report rests on it, or a restart
could settle it otherwise and count a reading twice. Those still stop seals, as does a file system that has no room to rename a file. The test is `known_issue_a_depot_that_has_no_room_for_a_reset_is_stale`.

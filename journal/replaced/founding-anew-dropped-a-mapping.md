# Roots that were founded anew from an older folder dropped a later mapping

> **Replaced.** Last present in release 0.3.0. A restore no longer undoes a change of the fleet, so a depot keeps no mappings or sensors of its own.

**How it showed.** A tester changed a mapping's topic, lost the root, and founded it anew from the first folder. The depot unsubscribed from the new topic, and ten messages were gone with no trace.

**Cause.** [An earlier fix](old-mapping-overrules-a-new-one.md) took the folder for a fleet that had just been applied, unless it undid a change of sensors.

**Fix.** A first fleet takes no mapping away. The depot keeps its own until a fleet is applied. They come first if the folder has a mapping that the depot had given up, which shows it to be an old one, and otherwise last.

**Tests.** `a_later_mapping_outlasts_roots_that_are_founded_anew_from_an_older_folder` and `roots_that_are_founded_anew_take_no_mapping_away_until_a_fleet_is_applied`.

**Cost.** The depot's `mqtt-fleet` file has a checksum for each mapping that it has given up.

**The fix caused a bug.** If the folder was meant to drop or undo a mapping, applying it changed nothing, so the kept one stayed for 30 days. Such roots learned that there were others only if a depot claimed sensors.
Now a depot that has a broker, and has had other roots, makes an empty offer to roots whose fleet is still their first. The next fleet that is applied then gets a new version, as after a restore.
The test is `applying_the_folder_that_roots_were_founded_anew_from_ends_a_kept_mapping`. It costs such a depot a second welcome at each start, until a fleet is applied.

**What is left.** Until one such depot is back, those roots are just like a new network's, where a fleet that changes nothing must keep its version. To remember the request and act on it later would make a version that no reply had named.
The test is `known_issue_applying_the_folder_of_roots_that_are_founded_anew_before_any_depot_is_back_does_not_end_a_kept_mapping`.

# After a restore, a forgotten sensor's MQTT readings were dropped in silence

> **Replaced.** Last present in release 0.3.0. A restore no longer undoes a change of the fleet, so a depot keeps no mappings or sensors of its own.

**How it showed.** A tester added a sensor that a mapping reads, and restored the roots from before that. Its next 20 messages were acknowledged and gone, with no alarm.

**The cause.** The restored roots' config replaced the depot's sensors and mappings. A mapping passes over fields that name no working sensor, such as a battery's level, and the depot unsubscribed from a mapping that had gone.
Rejecting those readings, as over HTTP, raised an alarm but saved none: a publisher never hears of it.

**The fix** is in `mqtt/forgotten.rs`. The MQTT client saves the sensors and mappings that it last had, with the id of their restore. When that id changes, what is missing has been forgotten rather than retired. Those mappings stay.
Those sensors' readings wait in the spool, and are logged when the fleet has the sensor again.

**Found in a review of the fix.** At first a message was read with both mappings, the kept one only for the sensors that wait. A sensor that had been renamed then counted under both names, and a field that had been renamed was dropped. Now one
mapping reads it: that of the later fleet. The tests are `they_do_not_also_count_under_the_name_that_the_restored_roots_mapping_gives_them` and `the_mappings_of_the_later_fleet_come_first`.

**Found in a second review.** A reading that was dated 75 s ahead waited with the rest, and was judged only when the fleet came. By then it passed, and the 20 behind it were rejected as too old. Now one that is over a minute ahead
of a sure clock does not wait, and becomes a dead letter. The test is `a_reading_from_the_future_does_not_cost_those_that_wait_behind_it_after_a_restore`.

**Found by reading.** One that came while the depot's clock was in doubt still waited, with the same result. It now becomes a dead letter when that clock is confirmed. And the spool is logged in order of time, across its parts,
with no reading ahead of a confirmed clock, so none can make another too old. The tests are `nor_does_one_that_came_while_the_clock_was_in_doubt` and `readings_leave_the_spool_in_order_of_time_whichever_part_they_are_in`.

**Tests.** `readings_of_a_sensor_that_restored_roots_lack_count_once_the_fleet_is_applied_again` and the two after it, and
`only_what_a_restore_took_away_is_kept_and_only_until_it_is_back_or_a_month_has_passed`.

**Cost.** One more file, `mqtt-fleet`, written at each change of fleet, and up to a gigabyte of spool. A restore no longer takes a mapping away, or undoes an edit of one, by itself.

**It caused two bugs,** which are fixed: [an old mapping overruled a new one](old-mapping-overrules-a-new-one.md), and [readings counted twice on a shared broker](undone-move-on-a-shared-broker.md).

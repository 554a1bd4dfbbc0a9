# A lost disk's alarm came a report too soon, and cleared at once after a long outage

**How it showed.** `with_no_archive_a_lost_disk_says_that_everything_is_gone` failed in about one run in eight on a busy machine. The alarm said that only what was logged after
the reset was gone, though with no archive all of it was. Tracing that test found the second fault, by reading.

**Cause.** [An earlier fix](alarms-cleared-or-never-came.md) took a reset depot to be covered to `reset_at` until it reports. It is covered to a millisecond later. So the alarm did not wait for
the first report, and the root never noted when that came. A depot that came back with a new disk after over a day had its alarm cleared by its first report. The fix's test made
up its source by hand, and so missed both.

**Fix.** The root notes the first report that leaves the floor. The alarm waits for it, unless the depot is stale, and says so if there is no archive.

**Tests.** `the_root_notes_when_a_depot_came_back_with_a_new_disk` and `a_lost_disks_alarm_waits_for_the_first_report_to_say_what_is_gone_unless_that_does_not_come`.

**Cost.** The alarm comes up to a beat later.

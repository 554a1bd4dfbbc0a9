# An old copy did not archive readings that had counted, though it was sent them again

**How it showed.** The simulator found it, in 11 seeds of 1,500. A disk was lost with a minute of readings that had counted and were not yet archived. A gateway sent them again to the old copy that replaced
it. The copy kept them, but the archive never had them.

**Cause.** The archive takes only what counts, and the copy could not tell those readings from others that the lost disk had never been sent.

**Fix.** Each report has a 32-bit sum of hashes of the readings that it counts. The hub keeps that, with [each sensor's last time](../bugs/doubt-after-a-lost-disk.md), until the report is archived (`trail.rs`). It gives
that *trail* to a disk that is being reset. The disk picks out its readings between the last times of two reports, and archives them if they have the sum (`depot/resent.rs`). Their log times on the copy are
still listed in `lost`, since they do not count there.

**Tests.** `an_old_copy_archives_what_it_is_sent_again`, `an_old_copy_does_not_archive_other_values_for_the_times_that_counted` and
`an_image_from_the_middle_of_a_report_archives_the_rest_of_it_when_it_is_sent_that_again`.

**Cost.** Two bytes a second of uplink, and a second reading of each report's readings, from memory. A hub keeps up to 32 kB for each of its depots, and for 128 that have left it. Welcomes and notes gain a field.

**If the hub fails too.** At first only the hub that took the reports had the trail, in memory. It now saves its trails every 2 s, in the file `reported`, and passes each step to the hubs that watch it. One of those is
its depots' first fallback. The test is `an_old_copy_archives_what_it_is_sent_again_though_its_hub_restarts_or_fails`. That costs a write of 50 to 300 kB for a Coldway hub, and up to 8 MB of a watcher's memory.

**What is left.** Nothing is proved of a report if only some of its readings are sent again, since a part says nothing about a sum. Nor can it be: the readings that counted are on the lost disk alone, and the archive must have no other.
To know them one by one would take a check of every reading, about a quarter more uplink for good. A report is also unproven if the hub died before it had saved the step, and the copy returns there.
`known_issue_an_old_copy_that_is_sent_only_part_of_a_report_again_does_not_archive_it` shows the first.

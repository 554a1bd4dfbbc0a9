# A full disk that cannot log a rule's end still ends it at a report

**Found by** the study of failing seeds for 0.6.0, which put five plans down to this, by a guess. It proposed keeping room for records of what a depot has heard, and then deleting the full disk's case in `Session::report`.

**The room was there already.** Since 0.4.0 those records may use the log's reserve. The simulator's disks have none unless a case gives them one, so every seed meets the worst.
The one of those plans that was kept, 5014313, is in `plans/fixed`.

**The case must stay.** A reserve can be used up, and is of no use under a limit on the size of files. We deleted the case to see: a rule that was deleted while the disk was full then listed a later run,
and `a_rule_that_ends_while_the_disk_is_full_stays_ended_through_a_restart_with_no_link` failed. The other way is to stop reporting until the record is written. That would make the depot stale, and trimming needs a report.

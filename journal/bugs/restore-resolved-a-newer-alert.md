# Restored roots resolved the alert of a fridge that was still warm

**How it showed.** A tester let a row breach and recover, and took a backup. The row breached again, its depot lost its uplink, and the roots were restored. They resolved the alert, though they had heard
nothing from that depot. With the receiver down until then, nobody was paged.

**Cause.** [The search for alerts whose ends were missed](cluster-member-misses-an-end.md) took any unknown alert of a known trouble to be over. After a restore it can be newer than all that the state knows.

Reading found a second way. A trouble is forgotten after a week, and its next alert has the labels of a first one again. A backup from within that week still has the old alert, and its end was sent again.

**Fix.** Restored roots end an unknown alert only if they have one with a later `noticed_at`. An end that was delivered, and is over a week old, is not sent again and replaces nothing.

**Tests.** `restored_roots_do_not_end_an_alert_that_is_newer_than_their_backup` and `restored_roots_do_not_end_a_new_breach_in_place_of_one_from_last_week`.

**Cost.** An alert from after the backup may stay for its week though its trouble is over, as in 0.2.0.

## What is left

A warning that comes again, such as `possibly_breached` or `stale`, keeps its labels. So the end of the earlier one, which every new leader sends, resolves it. A `noticed_at` for each would make a page of every
flap. Holding back the ends that a backup has would leave alerts at a member of a cluster that had missed them, and was not tried.
`known_issue_restored_roots_resolve_a_warning_that_came_again_after_their_backup` shows it.

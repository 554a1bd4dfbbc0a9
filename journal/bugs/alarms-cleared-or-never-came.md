# Alarms that cleared falsely, never came, or never cleared

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An outage cleared `archive_behind` and `hub_bypassed` | A hub with no current depot looked well | It is unknown while a depot of its own is behind, or none is current | `a_hub_is_not_seen_to_recover_because_its_depots_are_stale_or_away` |
| A depot whose uplink kept dropping never raised `archive_behind`, and elections put off every alarm | The wait began again after any break, and only the leader knew it | Only proof of recovery ends a node's wait, and waits are committed every 2 s | `a_wait_carries_on_after_an_outage_and_after_an_election` |
| An alarm on `max(value) … WHERE value > 8` never cleared | A null row was taken for missing data | A current null is well if the `WHERE` tests the readings | `a_current_row_that_no_reading_matches_is_well` |
| A failover cleared `undelivered` | It was about the old leader, of which there was no sign | The new leader keeps it until it has delivered | `a_failover_does_not_clear_the_alarm_for_an_alertmanager_that_cannot_be_reached` |
| A depot's restart cleared `rejecting` | The reasons were only in its memory | It takes them up from the root's cursor | `a_reason_outlasts_a_restart_and_then_expires` |
| A lost disk raised no `readings_lost` | Only a covered stretch that was not archived raised it, and there may be none | `reset_at` raises it too, for a day from the next report | `each_lost_disk_is_a_loss_of_its_own_even_if_all_that_was_covered_is_archived` |
| A hub that was given no archive raised nothing | Only depots that were being archived were judged | All are, once any is | `only_a_current_depot_that_should_be_archived_can_put_its_hub_behind` |

**Still open.**
- A rejection that has not been reported is forgotten when its depot restarts, so it raises no alarm. Its sender was told.
  `known_issue_a_rejection_in_an_outage_does_not_outlast_a_restart` shows it.
- If a depot's disk is lost and the roots are restored, no node knows how far it was archived since the backup. `readings_lost` is then due, but
  its stretch starts too early. `known_issue_restored_roots_take_archived_readings_for_lost` shows it.

**Cost.** A small command every second or two while some trouble is waiting. `rejecting` stands for longer after a restart. A depot that dies
while it is behind keeps `archive_behind` standing until it is back or retired.

# Restored roots resolved the alert of a fridge that was still warm

**How it showed.** A tester let a row breach and recover, and took a backup. The row breached again, its depot lost its uplink, and the roots were restored. They resolved the alert, though they had heard
nothing from that depot. With the receiver down until then, nobody was paged.

**Cause.** [The search for alerts whose ends were missed](cluster-member-misses-an-end.md) took any unknown alert of a known trouble to be over. After a restore it can be newer than all that the state knows.

Reading found a second way. A trouble is forgotten after a week, and its next alert has the labels of a first one again. A backup from within that week still has the old alert, and its end was sent again.

**Fix.** Restored roots end an unknown alert only if they have one with a later `noticed_at`. An end that was delivered, and is over a week old, is not sent again and replaces nothing.

**Tests.** `restored_roots_do_not_end_an_alert_that_is_newer_than_their_backup` and `restored_roots_do_not_end_a_new_breach_in_place_of_one_from_last_week`.

**Cost.** An alert from after the backup may stay for its week though its trouble is over, as in 0.2.0.

## Warnings that came again

A warning that comes again, such as `possibly_breached` or `stale`, keeps its labels. So the end of the earlier one, which every new leader sends, resolved it. A `noticed_at` for each would make a page of every flap.

**Fix.** A restore holds back the ends of such alerts. The judge watches their troubles as it does those of standing alarms, and an end is sent once current data shows that its trouble is over.

**Tests.** `restored_roots_do_not_resolve_a_warning_that_came_again_after_their_backup` and `restored_roots_send_the_end_of_a_warning_again_only_once_current_data_shows_that_it_is_over`.

**Cost.** A flag for each alert in the snapshot. An end that Alertmanager had missed comes some seconds later.

## What is left

An alert from after the backup stays for its week if the backup has none with its labels, and its trouble does not come again. The roots could end each such alert whose trouble is absent now. That was weighed and not built:
it may be for a breach that has yet to page, and the alert is then all that is left of it. It may also be another network's. An alert that stays does less harm than one that is lost.
[Restored roots now take such an alert back](../alarms-that-were-missed.md), which meets both objections.

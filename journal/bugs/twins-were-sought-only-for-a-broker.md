# Twins were sought only for what a broker had brought since the move

**Found by** a review of the fixes to gateways, on real processes.

**How it showed.** A gateway posted 31 messages without times to both depots of a move, and 32 counted. Release 0.4.0 counted 30.

**Cause.** A depot [seeks twins](untimed-message-counted-at-both-depots.md) only for sensors that it knows to send no times. A webhook never told it so. Kept readings did, but only until its next restart, after which all that the old depot passed on would count again.

**Fix.** Webhooks tell it too, and the file `undated` keeps that, whichever way the messages came.

**Cost.** A sync when a sensor begins or ceases to send times.

**Tests.** `a_message_without_a_time_that_is_posted_to_both_depots_just_before_a_move_counts_once` and `a_kept_message_counts_once_though_its_depot_restarts_before_the_other_passes_its_own_on`.

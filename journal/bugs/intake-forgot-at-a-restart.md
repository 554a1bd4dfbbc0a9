# A restart forgot rejections, and MQTT filters

**How it showed.** A reading was rejected during an outage, and the depot restarted before it was back. No alarm was raised. And a depot that restarted just as a mapping went stayed subscribed to its
topic, and rejected those messages for good.

**The cause.** Both were kept only in memory.

**The fix.** The reasons that the root has not confirmed are in the name of an empty file, which is made before the sender is answered. The filters that the broker may have are saved before it is asked for them,
and those that are no longer wanted are taken back at the next connection.

**Tests.** `a_rejection_in_an_outage_outlasts_a_restart` and `a_filter_that_goes_while_the_depot_restarts_is_still_taken_back_from_the_broker`.

**Cost.** One sync when a new reason arises. Counts and samples of rejections still start afresh. A `--mqtt-topic` that is taken off the command line now ends its subscription.

# An MQTT backlog that was too wide for one batch was acknowledged and dropped

**How it showed.** A logger published five days of readings while its depot was restarting. With a percentile for each sensor, 221 of 480 were logged.

**The cause.** The depot joins waiting messages into a batch of its own. Intake refuses the end of a batch that spans too many windows, and says to send it again.
The subscriber took that for a final rejection, and nobody was left to send it.

**The fix.** Intake stops where such a batch would become too wide, and the subscriber logs the rest as further batches before it acknowledges any. The spool is emptied in the same way.

**Test.** `a_backlog_that_is_too_wide_for_one_batch_is_logged_in_parts`.

**Cost.** Each group of messages is copied once more in memory.

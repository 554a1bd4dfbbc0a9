# A live message can cost a new sensor its kept changed values

It was fixed by [the inbox](../the-inbox-is-a-branch.md). What follows was written before that.

**Found by** an outside test of connectors, on real processes.

**How it showed.** A door opened five times during an outage, and went on reporting as the link came back. None of the openings counted. All did if the device was quiet then.

**Cause,** by the code. `try_to_admit` returns while it still awaits the time of the sensor's addition, so live readings are logged ahead of the kept ones. `time_for` then leaves each older change at its stated time, where the first value stands.

**Test.** `known_issue_kept_changed_values_are_rejected_if_a_live_message_overtakes_them`. It gives the messages in that order, and does not run the race. A fix that keeps them in order needs a test of its own.

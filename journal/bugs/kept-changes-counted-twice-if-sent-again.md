# Kept changes under one time counted twice if they were sent again

It was fixed by [stamps in the log](../stamps-in-the-log.md). What follows was written before that.

**Found by** an outside test of clients. A door was added while its depot was cut off. One request had open and shut under one `last_seen`, and was sent twice under one key. The log had four readings.

**Cause.** `Spacing` knew repeats only among readings without times. Both copies reached `Changes::date`, where the second looks like a change back.

**Fix.** It also knows a reading whose time may repeat, by its sensor, that time and its message's id. A request's id now covers its body. A broker's message is a repeat only if the broker marks it so.

**Tests.** `kept_changes_under_one_time_count_once_if_their_request_is_sent_again`, and for brokers `a_changed_value_is_left_out_only_if_its_broker_marks_it_as_a_repeat`.

**Cost.** A flag in each kept message.

**What is left.** A request that logs nothing leaves its key out of the log, so a later repeat is taken for the first. By the code, a broker's repeat is then dated anew too. No fix has been tried:
the times that admission gives would have to be logged under the key.

# A kill during a long queue lost a door's changed value

**Found by** `killing_the_depot_loses_no_changed_value_and_counts_none_twice`, which failed once under load.

**How it showed.** A script killed a depot 22 times, each just after it had subscribed. Each of four runs lost three readings, and one of four with release 0.4.0 lost two.
The new code for a broker's repeats was suspected first. But each of the twelve was the first of a group of 256, and the second change under its time.

**Cause.** `changed-values` kept a sensor's last 16 changes, and is written before they are logged. A group with more pushed out the note of the log's newest reading. After a kill between the two writes,
nothing said that this reading had been a change, so the next change under its time was taken for a duplicate of the first value.

**Fix.** Only notes from before the batch are pushed out. Six such runs then lost nothing.

**Cost.** A sensor's notes include all of its last batch's.

**Test.** `a_long_batch_that_was_dated_and_never_logged_counts_in_full_when_it_comes_again`.

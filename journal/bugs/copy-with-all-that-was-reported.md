# A copy that has all that was reported hides the loss of its disk

**How it showed.** In two of a tester's random runs, a depot was copied and cut off. It logged more, and was then given the copy. Those later readings were gone, as the promises allow, but there was no `reset_at`.

**Cause.** A lost disk is known by a log that does not reach the cursor, or by a hub that has had a later report. Here there is neither.

**No fix is possible** without a record outside what is copied. Take two depots that are cut off and copied at the same moment. One is then switched off. The other goes on logging, and is then given the copy.
Both start with the same bytes, and every other node has had the same messages from both. So both get a `reset_at` or neither does, and giving one to a depot that was only off would start its `latest` afresh and
cut its excursions at every power cut.

If only the data folder is put back, a file elsewhere on the machine could tell, as a root's `witness` does. It would bring back no reading, and would not help with an image of the whole machine.

**Tried, and undone.** 5c2959d kept the log's last mark beside the depot's certificate, and reset a folder that lacked it. That showed this loss, but a tester found two faults within ten minutes. After one more restart the reset was dated
too late, so an open door left `latest` and its excursion was never listed. And a whole folder that was moved to a path where a dead disk had been was reset for nothing. The test of a torn batch got a reset too, since it takes
a write back from the data folder alone. A missed excursion is worse than a loss that is not shown.

**Done again, since the rebase.** Both faults came from what a reset did, and `reset_at` is now only a marker: `latest` and runs carry on. So a depot keeps the log time of its last receipt beside its keys, unsynced.
At a start, a whole log that ends sooner logs a reset at once, which no later restart can move. A time is compared and not a mark, since a rebase changes marks. An image of the whole machine still takes the file back with it.

**Tests.** `a_folder_that_is_put_back_is_shown_though_no_other_node_knows_what_it_lacks`, `a_folder_that_is_put_back_in_an_outage_is_shown_if_it_lacks_a_reading` and `a_lost_disk_is_not_shown_if_the_copy_has_all_that_it_had_reported`.

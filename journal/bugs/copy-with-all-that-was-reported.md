# A copy that has all that was reported hides the loss of its disk

**How it showed.** In two of a tester's random runs, a depot was copied and cut off. It logged more, and was then given the copy. Those later readings were gone, as the promises allow, but there was no `reset_at`.

**Cause.** A lost disk is known by a log that does not reach the cursor, or by a hub that has had a later report. Here there is neither.

**No fix is possible** without a record outside what is copied. Take two depots that are cut off and copied at the same moment. One is then switched off. The other goes on logging, and is then given the copy.
Both start with the same bytes, and every other node has had the same messages from both. So both get a `reset_at` or neither does, and giving one to a depot that was only off would start its `latest` afresh and
cut its excursions at every power cut.

**Fix, where only the data folder is put back.** A depot notes its log's last mark in a file `witness.*` in its `--tls` folder, once each batch is on disk. If the log lacks that mark at a start, and is not damaged,
the depot reports what it has and is then reset, just as when a hub remembers a mark that it lacks (`depot/recall.rs`). The note never claims too much, so a folder that was not put back is never reset for it. And the
reset is an ordinary one, of a disk that has all that counted, so nothing counts twice. The tests are `a_folder_that_goes_back_to_a_copy_is_reset_though_the_copy_has_all_that_was_reported` and
`a_folder_that_goes_back_to_a_copy_with_all_its_readings_is_not_reset`.

**Cost.** One more write for each batch, which is not synced. Such a reset starts `latest` afresh and cuts excursions, as any does.

**What is left.** An image of the whole machine has the old witness too. A `--tls` folder that is read-only has none, nor has a data folder that is put back at another path. A power cut can leave the witness half
a minute behind, and damaged files in the folder make the depot pass it over.

**Test.** `known_issue_a_lost_disk_is_not_shown_if_the_copy_has_all_that_it_had_reported`.

# A merge went on while the archive was moved, and a report left out a long name

A tester found both.

**A copy missed an hour.** Taking out `id/` stopped hubs from storing, but a merge that had begun went on to delete what the copy had yet to reach, after writing where it had already been. A merge now checks the id between
its writes and its deletions. The test is `a_merge_deletes_nothing_from_an_archive_whose_id_has_been_taken_out`.

**A dead sensor was not in its depot's report** if its name was too long for a marker to hold, as 21 Cyrillic letters are. Such names are now looked up in the indexes of the depot's objects. The test is
`a_depots_sensors_are_found_however_long_their_names`.

**Cost.** One more request for each step of a merge.

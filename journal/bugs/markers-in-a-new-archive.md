# Hubs wrote no markers in an archive that was begun again

**How it showed.** A tester lost the archive and began it again, as the guide says. After the next merge, `record` left out the archived readings of a sensor that had since moved or stopped.

**The cause.** A hub remembered which sensors' markers it had written, for as long as it ran.

**The fix.** It forgets them after any failure of the archive, and if one that it looks for before a merge is gone.

**Test.** `markers_are_written_again_in_an_archive_that_was_lost_and_begun_again`.

**Cost.** One more request for each merge, and a write for each sensor after a failure.

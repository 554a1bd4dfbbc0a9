# The next owner's history had readings that count under the former's labels

**Found by** a review of [the fix that keeps a reading's labels](passed-on-readings-took-later-labels.md).

**How it showed.** During an outage a logger was moved, read, and was handed to another customer. Those readings counted as the first's, but the second's token with `--only` saw them in a history.

**Cause.** A hub filtered the archive's rows by the fleet of their log time, which was after the handover.

**Fix.** It filters by `Life::fleet_of`, as `record --logged` does.

**Cost.** Such a token's history of a sensor that has changed hands reads the fleet's history from the archive, and gets nothing from the archive if that is damaged.

**Not tried.** An archive that has the readings and has yet to store the relabel. It would still go by their log time.

**Test.** `the_archive_keeps_a_reading_under_old_labels_from_the_next_owner`. It has not been seen to fail: it passed its one run against an earlier build. The review's script failed before the fix, and passes with it.

# A restore relabelled what a moved logger had uploaded

**Found by** an outside test of restores.

**How it showed.** Ten vaccine readings that had counted became dairy, and their excursion left the list. Without an unrelated move it passed.

**Cause.** That move made the depot [rebase at the restored cursor](restore-relabels-a-cut-off-depot.md). The upload is dated before its logger came, so it turned pending a second time.
It counted again once the old depot had answered, under the labels of that day.

**Fix.** Such a rebase now leaves all that has counted alone. A restore that undoes a break, or meets damage, must still log the rest again. So a reading that was logged to count before its stay began is not asked about twice.
The earlier depots had released the sensor when they answered, and the history holds them to that. It is asked about again only if the new line has itself released the stay, since a later depot may then have counted it.

**Tests.** `a_restore_relabels_nothing_that_a_moved_logger_uploaded`, and `a_moved_loggers_memory_keeps_its_labels_though_a_restore_undoes_a_break`.

# One short outage of the archive spoiled the past of every later query

**Found by** an outside test of the core.

**How it showed.** A query with a `from` was added while the archive gave errors for 15 s. Its old windows were held for good. So were those of every later query, though the depot had since fetched that log.

**Cause.** A depot took an error for "nobody has it", raised `lacks_before` in its cursor, and never lowered that. If it fell in an open window, the depot also stopped asking for the log, and filled in nothing until that window ended. A pass that outlasted a session could also go on passing over windows under a cursor that did not say so. That was found by reading.

**Fix.** A past now waits for an archive or a hub that gives errors, and for room. It gives up only if a later query or the depot's retirement would wait behind it: a sliding row with an alarm must not go blind for an older query's sake.
Each query starts again from nothing lacking, once the roots have confirmed the last one's final portion. Any sooner, a hub could merge the two reports, and the roots would settle windows that were passed over.
A second field that named the query was not taken: it changes the wire, and two lacks in one merged report would still hold too much.

**Cost.** After an error the log is sought again within five minutes. The query after one that lacked log starts a few seconds later. Later queries still wait behind an open window whose log nobody has.

**Test.** `a_past_waits_for_an_archive_that_gives_errors` and `what_one_querys_past_has_done_without_is_sought_again_for_the_next`.

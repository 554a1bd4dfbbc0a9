# `up` never finished resuming once a depot had been retired

**Found by** an outside test of the operator's tools.

**How it showed.** A depot was retired from an export, and the same `up` was run again. The nodes ran, but there was no `nodes.json`, reader or sensor.

**Cause.** It waited for every node of its folder, and one that the roots have retired, or never had, is never ready.

**Fix.** It asks the roots which nodes they have, and names any other in place of waiting for it. That one still runs, so it can hand over.

**Cost.** Such a start takes 15 s longer.

**Test.** `it_resumes_though_its_folder_still_has_a_depot_that_has_been_retired`.

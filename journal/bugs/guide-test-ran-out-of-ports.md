# The test of the operations guide could run out of ports

**How it showed.** It failed once in CI, when `deploy` was given the base port 65473 and rightly refused it.

**Cause.** The test draws its base port at random, and the guide's 75 depots take a port each from there. The highest block leaves too few, and is drawn about once in 850 runs.

**Fix.** It takes a port that leaves room. What it runs and demands is unchanged.

**Test.** `the_operations_guide_runs_from_top_to_bottom`.

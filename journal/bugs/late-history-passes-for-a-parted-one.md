# A hub's late answer made restored roots wait for ever

**Found by** reading the trace of seed 774.

**How it showed.** Both hubs were named as having parted from the roots, though they had the same history. Nothing counted again.

**Cause.** A hub that was short of credit answered one request for blocks after the roots had made the next. They had all of those blocks, took none, and read that as a history which does not follow.

**Fix.** Blocks are placed by their hashes. Those that are not the next say nothing, and the request stands.

**Test.** The kept plan of that seed.

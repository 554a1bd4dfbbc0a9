# Restored roots had a run open under two versions of its rule

**Found by** the simulator, in seed 513331.

**How it showed.** For one step of the catch-up, the run was listed twice with one start.

**Cause.** The depot first tells of the start that its id had, and then of the true one. The roots looked for a twin between the two. We had blamed a trimmed log.

**Fix.** A run that begins within another version's is held until the end of its report, and judged by its start then.

**Test.** `a_run_that_is_first_told_of_under_a_former_id_waits_for_the_cut_of_its_twin`.

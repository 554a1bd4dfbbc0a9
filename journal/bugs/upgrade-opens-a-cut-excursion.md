# An upgrade from 0.3.0 opens an excursion that was cut

It was closed in 0.6.0, with [the joined excursions](upgrade-joins-excursions.md).

**Found by** `same_afterwards`, with `SEED=1` and `SEED=5` and the program of 0.3.0.

**How it showed.** An excursion that 0.3.0 had cut was open after the upgrade.

**Cause.** Probably that of [the joined excursions](upgrade-joins-excursions.md), which has a fix to try: depots send again all that followed the snapshot, and a relabel now cuts a run only if the rule reads that label. Those two runs were not traced.

The test runs no program of 0.3.0. It applies a relabel as a conversion does, and demands that release's cut.

**Test.** `known_issue_an_upgrade_opens_an_excursion_that_a_relabel_had_cut`.

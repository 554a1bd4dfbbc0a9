# One upload of a door's logger stopped its depot for good

**Found by** an outside test of the system's limits.

**How it showed.** A rule had `unless` with `same = "depot"`, at 500 probes. The door's logger uploaded 10,000 openings. The depot grew to 1.3 GB, sent a backlog, was hung up on, and began again for ever. Neither a restart nor deleting the rule helped.

**Cause.** Each changed range of starts was told to each sensor of the group: 5 million events in one log time, where a hub takes 4 million.

| Option | Why not |
|---|---|
| Have intake cut the batch short | It leaves the product, 5 million events over a cellular link. And a depot that has logged such a batch stays stuck |
| Tell only the sensors that were warm then | That reads every probe's ten weeks, and a listed start may be in log that is gone |
| One event for the whole group | The roots keep no layouts, and so do not know the group as the depot did |
| **Tell one sensor, and name each of the others once** | Chosen |

**Fix.** `Stage::Likewise` says that the ranges just before it hold for one more sensor. The roots and the depot's own list look up that sensor's starts in them, and apply only those ranges, by the same code as before.
Events are a function of the log, so a depot that was stuck reports that batch once it is upgraded. Intake also counts a cause's reading once for each rule that it may explain.

**Cost.** One more kind of event on the wire and in the roots' log. [The counts](../the-work-of-one-step.md).

**Tests.** `a_doors_history_is_told_once_for_all_the_probes_that_it_explains`, `spells_that_are_told_once_explain_each_sensors_excursions_and_cost_no_more_than_those`, `a_batch_is_cut_short_by_the_rules_that_its_spells_may_explain`.

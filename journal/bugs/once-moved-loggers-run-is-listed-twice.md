# A once-moved logger's run is listed twice after an edit of its rule

It was open until [belated events were marked](../true-runs.md#marks), and no fix has been tried.

**Found by** an outside test of excursions, on real processes.

**How it showed.** A run of 17 s was listed as `…-0` and `…-0.1`, both uncut. A logger that had never moved had it once.

**Cause,** by the code. An ended rule goes on following any stay that a move began (`RuleTerms::ended_after_arrival`). Its deadline comes first, so `take_belated` lists the run, cut. The new rule then finds only a cut twin, and lists it again. The upload amends both to one end.

**Test.** `known_issue_a_once_moved_loggers_run_is_listed_twice_if_its_rule_is_edited_between_uploads`.

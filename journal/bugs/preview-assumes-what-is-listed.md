# A preview assumed what the roots had listed

**Found by** the simulator, in seeds 801781 and 820845.

**How it showed.** In the first, a run that went on was listed as cut, and never as open. In the second, two runs were listed as one.

**Cause.** The search around a late reading stops once unchanged readings span the rule's `for`, since those must be listed already. A preview has not listed what is from before its rule.
And a new session's preview told of no end for a run that it had not itself confirmed, though an earlier one had.

**Fix.** A preview's search counts only readings under the rule. While it lacks a run's start, it tells of that run's end.

**Test.** `a_late_reading_in_a_preview_leaves_its_run_open` and `a_preview_ends_a_run_that_an_earlier_preview_listed`.

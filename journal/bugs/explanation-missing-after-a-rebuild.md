# A defrost can page just after a rebuild

**Found by** the simulator, in seed 510319.

**How it showed.** A run was confirmed in a rebuilt depot's first report, and was never explained.

**Cause.** The spell began before the saved totals, in log that had not been fetched.

**Still open.** A spell in doubt must page, so the first report is right. Holding it for two hours of log would delay true pages. Keeping spells in the totals needs a new format of those.
What is left to try is to tell of the explanation once the log has come.
Seeds 3000997 and 3001504 fail alike, each just after a clone has been rebuilt from saved totals that are later than the excursion's start.

**Test.** The plan of that seed.

**Fixed in 0.6.0,** by [a short wait, and telling again](../true-runs.md#a-gap-is-never-an-answer).

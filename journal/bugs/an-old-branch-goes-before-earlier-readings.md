# After repeated damage, readings lost their log times and their fleet

**Found by** the simulator, in seed 603756. The archive had a reading under an earlier fleet than its receipt's.

**Cause.** Branches were offered in the order in which they had been left. One that is offered again can begin after those that were left since. It then took the log past their times, and past the record of the restored roots.

**Fix.** They go by their first log times.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** If there are several branches, each is read once more.

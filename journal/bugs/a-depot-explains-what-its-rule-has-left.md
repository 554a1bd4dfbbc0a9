# A depot showed a cut excursion as explained, and the roots did not

**Found by** the simulator, in seeds 3000400 and 3002083. The second needs only the deletion of a rule.

**Cause.** A depot's own list takes news of spells for runs whose rule has ended. Its reports do not.

**Fix.** Such a change is a doubt, so the depot compares its list with the roots' and takes theirs.

**Test.** Those seeds' kept plans, which fail without the fix.

**Cost.** One comparison for each.

# A revival drops the changes of a hub that was given up

**Found by** a review of the fix for old labels, on real processes.

**How it showed.** Only one hub held a new rule. The roots were restored and gave it up. A retired depot turned up, and then the hub. The rule was gone, though no operator had changed anything.

**Cause.** `Act::Revived` makes a version of the catalog, so it conflicts with every change in the hub's fork.

**Not fixed.** It is a known issue. Three fixes were weighed by reading the code, and none was built: That was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

- Let it conflict with nothing. Both entries have one version, and `replay` asserts that a change keeps its own, so every root would panic. Depots' cursors and logs name those versions too.
- Drop the roots' revival and make it again after the merge. Their history is never cut back, and depots have already reported under that version.
- Revive nothing while a hub is given up. It may never return, and newer queries would lack readings meanwhile.

A fix needs a revival that takes no version of the catalog, or a merge that can renumber.

**Test.** `known_issue_a_revival_keeps_out_the_changes_of_a_hub_that_was_given_up`.

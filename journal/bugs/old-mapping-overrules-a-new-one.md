# A mapping from before a restore overrules one that was applied since

**How it showed.** A tester restored the roots, and applied an edited mapping before the hub came back. The depot kept its old one: 20 of 25 readings became dead letters, or counted with the wrong value if messages had both fields.

**Cause.** [The fix for mapped readings after a restore](restore-dropped-mapped-readings.md) lets the mappings of the later fleet come first. It tells which is later by their numbers, which are from two histories.

**Still open, and not yet tried.** The depot needs to be told whether a fleet has been applied since the restore. The fix that caused this stays, since without it any restore loses the readings of mappings that the backup lacks.

**Test.** `known_issue_a_mapping_from_before_a_restore_can_overrule_one_that_was_applied_since`.

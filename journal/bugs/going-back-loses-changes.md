# Going back to 0.4.0 loses a rule that was put after a note

**Found by** an outside test of upgrades.

**How it showed.** Roots and hubs were upgraded, an excursion was acknowledged, and a rule was put. The first backup was then restored with 0.4.0, as the guide says. Changes got 503 until every hub was given up, and the rule was gone.
A revoked token stayed revoked.

**Cause.** Notes are now entries of the history, so that they outlive a restore. They are in the same chain as changes, and 0.4.0 stops at the first that it cannot decode.

**Fix.** That release ignores bytes after an entry's end. So a new kind is stored behind a revocation of nothing, in `history/encoding.rs`. A second chain would have parted notes from the changes that their excursions' ids rest on.

**Cost.** Four bytes for each such entry, and a line in the audit log of 0.4.0 that says that nothing was revoked again.

**What is left.** A revival of retired sensors makes a version of the catalog that 0.4.0 cannot make, so it cannot be passed over. Nor can [a change that it would make otherwise](upgrade-made-old-changes-by-new-rules.md).
[A review](../runs/review-of-editions.md) showed that this is not rare: it takes only a preset that is applied again, or any renamed column, and later tokens are lost too. Both kept later changes before entries were marked, though a preset's messages were dropped.
Two remedies have not been tried: to mark a rename only if the two editions give different catalogs, and to store a preset's new keys after the entry's end. The known issue's test shows only a revival; `edition_tests.rs` shows that 0.4.0 cannot read the others.

**Tests.** `release_0_4_reads_past_the_entries_that_it_does_not_know` and `known_issue_going_back_to_0_4_loses_the_changes_after_a_revival` decode by the shapes of 0.4.0, and run no program of it.

**Closed in 0.6.0.** The roots remember which release they were converted from (`state/upgrade.rs`). Until the first report, or `migrate --no-going-back`, a change whose entry would stop that release gets 503.
A depot that has reported has converted its folder for good, so after that there was never a whole way back. I took it that a revival needs a depot's report, and so no gate. But a new query or rule now revives a retired depot that has yet to hear, so those wait too while there is one.
Refusing every change meanwhile would have been simpler, but a token or a rule that the old release can read has no reason to wait.
Release 0.5.0 would have stopped at every kind of entry that 0.6.0 adds, even behind one revocation of nothing, since it decodes what follows that. So those follow two.
`a_change_that_the_last_release_cannot_read_waits_until_nobody_can_go_back` replaces the known issue's test.

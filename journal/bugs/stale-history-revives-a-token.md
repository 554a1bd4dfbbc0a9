# A revoked token works at a restored root that missed its revocation

It is [open](../../docs/known-issues/theft/a-revoked-token-works-at-a-restored-root-that-missed-its-revocation.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** A revoked administrator's token listed the tokens 104 times, over the 2.2 s in which hubs redialled. With no hub in reach there is no end to it.

**Cause.** `roll_forward` in `daemon/root/backup.rs` takes any history of this founding for a whole one, and the restored root then serves alone.

**Fix to try.** Answer 503 to every token of the backup until each hub has been heard or given up. Giving one up then needs a token that the restore has made.

**Test.** `known_issue_a_token_whose_revocation_the_restored_root_missed_works_until_another_node_is_heard`.

# A revoked token works at a restored root that missed its revocation

**Found by** an outside test of restores.

**How it showed.** A revoked administrator's token listed the tokens 104 times, over the 2.2 s in which hubs redialled. With no hub in reach there is no end to it.

**Cause.** `roll_forward` in `daemon/root/backup.rs` takes any history of this founding for a whole one, and the restored root then serves alone.

**Fix.** A restored root that has peers gives 503 to every token until a hub or another root has shown its history. A lone root has missed nothing.

**What is left.** [The first node to be heard may have missed it too](../../docs/known-issues/theft/a-revoked-token-works-at-a-restored-root-that-missed-its-revocation.md). Waiting for every hub would close that, but
then nobody could read an excursion, or give a hub up, while one hub is away.

**Test.** `a_restored_root_that_may_have_missed_a_revocation_takes_no_token_until_another_node_is_heard`.

# A revoked token works at a restored root that missed its revocation

**Found by** an outside test of restores.

**How it showed.** A revoked administrator's token listed the tokens 104 times, over the 2.2 s in which hubs redialled. With no hub in reach there is no end to it.

**Cause.** `roll_forward` in `daemon/root/backup.rs` takes any history of this founding for a whole one, and the restored root then serves alone.

**Fix.** A restored root that has peers gives 503 to every token until most roots have shown `history` files of their own, or every hub has been heard. A lone root has missed nothing.
The first fix took the word of any one other node, which may have been down too.

**What is left.** If every root has been heard, and most have no file, one other node's word is still taken. Waiting for every hub would close that, but That was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.
then nobody could read an excursion, or give a hub up, while one hub is away.

**Tests.** `a_restored_root_that_may_have_missed_a_revocation_takes_no_token_until_another_node_is_heard` and `a_restored_root_takes_no_token_on_the_word_of_a_hub_that_may_have_missed_its_revocation_too`.

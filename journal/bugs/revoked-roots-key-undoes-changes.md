# Revoking a stolen root's key just after a restore undid every change since the backup

**Found by** an outside test of restores.

**How it showed.** A new machine got the backup, and the old key was revoked before the hubs were heard. They were named as parted, and giving them up lost a relabel, a rule and a token's revocation.

**Cause.** That key had signed the hubs' blocks. Revocations no longer waited for the hubs.

**Fix.** The revocation of a key that a root is known to have had gets 503 until the wait is over, as in 0.4.0. Roots that were founded anew cannot know to wait. But they now stop and raise the alarm `catalog` for another founding, whoever signed it.
The hubs' changes are then kept by copying a hub's `history`, as they are if the stolen key is newer than the backup.

**Test.** `a_key_that_may_have_signed_what_an_awaited_hub_holds_is_not_revoked_yet`.

**What is left.** On real processes, new roots that had revoked the old key waited for both hubs, and lacked a rule and a relabel after the hubs were given up. That was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.
`known_issue_roots_that_are_founded_anew_take_no_change_from_hubs_once_the_old_key_is_revoked` shows the refusal. No fix has been tried: such blocks look just like a thief's.

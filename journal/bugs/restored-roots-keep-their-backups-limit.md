# Restored roots keep to their backup's traffic limit

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** the simulator, in seed 848579. A minute was 2 bytes over.

**Cause.** The limit follows from the catalog's fleet. Restored roots have the backup's until a hub brings the history.

**Fix to try.** Keep to the least limit while the roots are gathering.

**Test.** `known_issue_restored_roots_keep_to_their_backups_limit_while_they_await_the_history`. It compares the two limits, and measures no traffic. A case that did so [failed with a fresh backup too](shrunken-fleet-passes-the-limit.md).

# A failed sync of the vault's folder counted as a write

**Found by** a reading of the store's library against its users, and then on real processes, with every sync of `log` failing.

**How it showed.** 60 syncs of 60 failed, the vault stayed `whole`, and coverage moved on. A power cut at the store could have lost that log, with no gap on record.

**Cause.** The library links a name and then syncs the folder, and leaves the name if that fails. The second try found the name, read the bytes back from the kernel's cache, and took that for proof.
The same held for a second try that overtook a slow sync, and for a folder whose own name had failed to sync. The archive did it by listings: a fleet, a move or an id that was listed was not written again.

**Fix.** `archive/src/unsynced.rs` notes the folders above each write that fails, is dropped or finds its name taken. No later write returns, and no listing spares one, until those have been synced.

| Option | Why not |
|---|---|
| Delete the name after a failure | The error does not say whether this write made it, so that could delete an object that was durable |
| Sync every folder up to the top at each write | Two more flushes for each command, with no fault |

**Cost.** None until a write fails.

**Test.** `a_name_whose_folder_cannot_be_synced_is_not_taken_for_written_with_strace`.

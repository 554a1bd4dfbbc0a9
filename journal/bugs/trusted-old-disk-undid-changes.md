# An epoch from a trusted old disk undid what the root's history had

**Found by** an outside record of clients' requests, checked against the promises.

**How it showed.** A root's data was put back from a copy, and started with `--trust-disk`. Its `history` showed that it was old, so an epoch began. A later query and a relabel were undone, and the depot was held.

**Cause.** The state machine took the longer file as proof, but cannot read it. The file was then replaced. Reading showed two more ways: after any earlier epoch the proof was taken as explained, so none began. And `--trust-disk` asked no hub and took up no tail of the vault, so old data with no missing change answered as if it were whole.

**Fix.** Before its first command, a leader whose file goes on from the state proposes an epoch that has been rolled forward. The file is left alone while the vault may still settle the doubt. A disk that is only trusted is now checked as after a reboot, but for the doubt that the option ends. The first try at that did nothing, since the group calls a trusted disk proven.

**Cost.** With `--trust-disk`, answers wait for half the hubs wherever they would after a reboot.

**Test.** `an_old_disk_begins_an_epoch_with_all_that_the_roots_own_file_has`, `an_old_disk_that_is_trusted_begins_an_epoch_that_undoes_no_change`, `an_image_that_has_the_vault_too_begins_an_epoch_though_it_is_trusted`.

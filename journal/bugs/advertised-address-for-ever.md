# A root that had once advertised an address could not move again

**How it showed.** A tester replaced a root at a new address, with `--advertise`. Later it moved again with its disk, and every `--peer` was corrected. It never became ready.

**Cause.** The group records an advertised address when a member joins, and always dialled that.

**Fix.** If that does not answer soon, the address in `--peer` is dialled too. Whoever answers must prove the name. A link on which a call is refused is not kept, since it may lead to the machine that was replaced.

**Test.** `a_root_that_once_advertised_an_address_can_move_again_with_its_disk`.

**Cost.** Each new link to such a root waits a quarter of its patience.

# A pause during one digest put off the roots' comparisons for fifty times as long

**Found by** a search for why `a_root_whose_state_differs_under_valid_checksums_rebuilds_by_itself` once waited a minute in vain.

**Cause.** The leader rests for 50 times as long as its last digest took, by the wall clock. A stall of 1.2 s on a busy machine is then a minute with no comparison, and a pause of a minute is nearly an hour.
That would have explained the failure, but [its cause was another](differing-root-test-raced-an-adoption.md).

**Fix.** The rest goes by the quicker of the last two digests.

**Test.** `a_pause_during_one_digest_does_not_put_off_the_next`.

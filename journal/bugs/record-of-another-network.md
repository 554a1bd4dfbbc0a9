# The record of a network that was founded anew passed for the backup's

**How it showed.** A tester replaced the roots' machines, started their units once, and then restored by the guide. `restore` said nothing, and an administrator's token that had been revoked since the backup worked again.

**Cause.** With no `witness`, the new machines founded a network of their own, and wrote its empty record of revocations. `restore` took any readable record for that of the backup's network.

**Fix.** The record says when each network that it has followed was founded. If the backup's is not among them, `restore` stops, as it does with no record. What the record has is revoked all the same.

**Test.** `the_record_of_a_network_that_was_founded_anew_does_not_pass_for_the_backups`.

**Cost.** A few bytes in a file that no earlier release has.

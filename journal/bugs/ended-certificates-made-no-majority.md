# Roots whose certificates had ended could make no majority to renew them

**Found by** an outside test of the operator's tools.

**How it showed.** Three roots were restored with the plan's keys, which had ended, and gave 503 for good. So did two sound roots of three, if one had been off past its end.

**Cause.** Every renewal first passed a read barrier, so that none would miss a revocation. A barrier needs the majority that the ended certificate keeps from forming.

**Fix.** A root that cannot pass the barrier renews another root's certificate all the same, if that has ended by its own clock too, and neither its state nor its history has it revoked. A root asks all the others at once, and accepts an ended certificate from one for that alone.

A root could have signed its own, since it has the issuer. But then one clock that is years fast would be enough to make a certificate that lasts as long. The renewal is dated at the old end, on which both clocks agree, since its holder takes that date for one that has come.

**Cost.** A revoked root can be renewed by one that has missed the revocation. It keeps its serial, so it is no better off than before its end.

**Test.** `a_root_that_was_off_past_its_end_makes_a_majority_with_one_other`, `roots_that_are_restored_with_certificates_that_have_all_ended_renew_one_another`.

# `deploy` brought back an issuer that had been replaced

**How it showed.** A tester replaced the authority by the guide, added a hub, and ran `deploy` again. It wrote the old issuer's key into the roots' folders, so they were not ready, and gave the hub a certificate that nobody trusted.

**Cause.** It equipped the roots from `plan/ca` at every run. That also undid the deletion of an issuer's key on purpose.

**Fix.** It equips only a root that has never had an issuer. It refuses to go on if the roots' folders do not trust `plan/ca`, and the guide says to put the new authority there.

**Test.** `planning_again_brings_back_no_deleted_issuer_and_no_replaced_authority`.

**Cost.** None.

# Replacing the authority by the guide stopped renewals

**How it showed.** A tester issued the roots' new certificates into fresh folders, and copied all but `ca.pem` over. A depot that had joined, or had ever renewed, could then never renew.

**Cause.** A root knows such a certificate by the issuer in its `issuer.pem`. Issuing into the root's own folder keeps the old issuer there, but the guide did not say to keep it when copying.

**Fix.** [The steps](../../docs/operations.md#certificates) say so. The program is unchanged.

**Test.** `a_depot_that_has_renewed_moves_to_a_new_authority_by_the_guides_steps`.

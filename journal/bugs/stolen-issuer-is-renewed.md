# Replacing the authority did not shut out a stolen issuer

**How it showed.** A tester made a certificate with a stolen issuer while both authorities were trusted, and the roots renewed it under the new one. It outlasted the old authority.

**Cause.** The steps let depots move over by renewing. Whatever a stolen issuer signs looks just like an honest depot's certificate, and may have the same serial, so no root can renew one and refuse the other.

**Fix.** After a theft, [the steps](../../docs/operations.md#certificates) keep the issuer off the roots until the old authority is gone. The program is unchanged.

**Test.** `the_steps_for_a_stolen_issuer_shut_out_the_certificates_that_it_made`.

**Cost.** Every depot needs a new key by hand.

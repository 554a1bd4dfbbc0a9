# A thief's link outlived the authority that let it in

**How it showed.** A tester made a depot's certificate with a stolen issuer, and then followed the guide's steps for replacing the authority. The thief's link stayed open. His readings were still the root's answer, he was sent the new tokens' hashes, and the real depot was kept out.

**Cause.** Certificates are checked only in the handshake. Our test of those steps restarted the hubs and roots, which the guide does not ask for, and so hid it.

**Fix.** A node looks at its `ca.pem` every 2 s. Once an authority has been taken out, it waits 12 s for handshakes that had begun, and ends all its links. Files that do not fit together count as damage, and end none.

**Test.** `a_link_that_an_authority_let_in_ends_when_that_is_removed`.

**Cost.** Five looks at files every 2 s. When an authority is removed, every link makes one new handshake, and the roots may hold an election.

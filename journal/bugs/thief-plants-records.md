# A depot's or hub's key plants records that count after its revocation

It is [open](../../docs/known-issues/theft/a-stolen-key-plants-records-that-count-after-its-revocation.md), and no fix has been tried.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator an image of a depot logs a reading that reaches only a hub. It counts once the real depot is back.

**Cause.** A copy does not say whose key wrote each record, and an honest lost disk leaves just the same.

**Fix to try.** Have depots sign what they log and report, so that a hub's key forges nothing. Keep the certificate's serial with each stretch, and make a revoked one's uncounted readings pending.

**Test.** `known_issue_a_record_that_a_thief_left_at_a_hub_counts_after_the_thief_has_gone`.

# The search for stored types' shapes missed a deep variant

**Found by** the full run of the tests at 61d4ae56, once fixes had added messages. No release had it.

**How it showed.** The test of frozen formats failed, since no pass had reached two variants of a relayed reply.

**Cause.** Each pass chose every variant at random. That reply is five enums deep, so 100,000 passes reached it only a few times.

**Fix.** A pass chooses a variant that leads to something unknown. The test went from over 3 s to 0.1 s.

**Test.** `what_is_never_converted_has_gained_only_variants_at_the_end`.

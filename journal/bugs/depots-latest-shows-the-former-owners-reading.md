# A depot's `/latest` showed the former owner's reading

**Found by** an outside test of tokens, in release 0.4.0.

**How it showed.** After a relabel, and until the sensor read again, its new owner was shown the last reading of the old one.

**Cause.** The newest reading of the stay was judged by the sensor's present number.

**Fix.** It is judged by the number that it was logged under. The sensor is silent for its new owner until it reads, as it is at the roots.

**Test.** `both_owners_see_a_run_that_spans_them_and_neither_its_values_nor_the_others_notes`.

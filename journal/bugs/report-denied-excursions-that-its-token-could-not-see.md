# A report said "Excursions: 0" of one that its token could not see

**Found by** an outside test of the operator's tools.

**How it showed.** A sensor had an excursion in the north, and was then moved south. With a token for the south, its report had the northern section, its warm readings, and "Excursions: 0".

**Cause.** Readings come from the archive, which knows no token. Excursions come from a root, which leaves out without a word those that the token may not see. The report took that list for whole. It did the same with a depot's list, if `--url` named a depot.
And of an excursion whose values the root withheld, it said that none of its readings was in the section.

**Fix.** The report asks what the token is limited to, and prints that. A section has a plain count only if the archive's history of the fleet shows all of it to be under those labels. Any other says "unknown" or "at least", and why.
Withheld values are worked out from the section's readings. To fail instead would have taken a working report from every customer with a token of their own.

**Cost.** Two more requests.

**Tests.** `a_report_does_not_deny_excursions_that_its_token_cannot_see` and `an_excursion_whose_values_the_root_withholds_has_those_of_its_section`.

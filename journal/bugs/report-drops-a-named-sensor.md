# A customer's report dropped a named sensor in silence

**Found by** an outside test of records.

**How it showed.** A token with `--only` named two sensors and mistyped one. The heading had both, and there was one section.

**Cause.** A sensor that the token may not see gets no section, and one that does not exist has no labels to be seen by.

**Fix.** The report names each such sensor under its heading, in the same words for both cases.

**Cost.** None.

**Test.** `a_customers_report_has_the_limits_of_the_time_names_what_it_leaves_out_and_none_of_the_next_owners_values`.

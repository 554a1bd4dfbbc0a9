# The page judged last month's report by today's limit

**Found by** an outside test as a new user, and one of the page.

**How it showed.** After a limit was raised from 8 to 12, a day with three hours at 11 °C had "Time above 12: 0 s". With rules at 5 and 16, it used 16.

**Cause.** The page filled in a number: the present one, of the first rule.

**Fix.** It fills in `rules`. The report asks a root, for each section, for the strictest limit that the rules of that time had for its labels. The catalog forgets ended rules, so the root undoes the audit log's edits.

Filling in the label's name would have missed an edited rule, and two rules. Sending the rules' texts to the report would have shown a customer others' names.

**Cost.** One request for each section. An edit of a rule divides no section, so a period that spans one has the stricter limit throughout. An edit whose fields the audit log has dropped is not seen.

**Test.** `a_customers_report_has_the_limits_of_the_time_names_what_it_leaves_out_and_none_of_the_next_owners_values`, and `a_period_has_the_strictest_limits_that_held_in_it`.

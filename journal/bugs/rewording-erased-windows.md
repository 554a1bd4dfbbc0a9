# Changing an alarm's limit on the page erased the query's windows

**How it showed.** A query whose SQL ended in a newline, as a TOML multi-line string does, lost all its settled windows when only its
limit was changed on the page. A rule that was saved with other spacing cut its open excursions, and they paged again.

**Cause.** The editor trims the SQL, and the root compared texts to tell whether a query or rule had changed.

**Fix.** The root compares what the two compile to, with conditions in a normal form (`query/src/rewording.rs`). If they agree it keeps the
old one and takes the new words. At first `a AND (b OR c)` and `(a AND b) OR (a AND c)` still differed. So conditions that do not read alike are now split into
cases, by every way in which a label can compare with their constants, until they do. The search is bounded, since every root makes it: two conditions of hundreds of
comparisons each, which also differ in shape, may still be taken for different ones.

**Tests.** `rewording_a_query_or_a_rule_keeps_its_past`, `only_a_change_of_meaning_is_more_than_a_rewording`,
`a_condition_that_is_rearranged_is_a_rewording_only_if_it_holds_for_the_same_readings`.

**Cost.** None. A log of 0.2.0 is replayed by the old rule.

**The simulation's judge** took every rule in other words for a new one, and so failed about one seed in 2,000 once rules could be reworded. It now lets the root carry on with a rule
only if the two agree on every label and value, which it tries for itself. See `only_a_rule_with_the_same_meaning_may_be_taken_for_a_rewording`.

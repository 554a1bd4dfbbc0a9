# Once its rule had gone, an excursion was shared with a sensor's next owner

**How it showed.** An outside test of clients and connectors found it. A relabel to another customer cut an excursion. After two edits of its rule, the new owner's token listed it, and the old one's lost its values and notes.

**Cause.** Only a rule says which relabels cut its runs. Without it, roots and depots took a run to go through the whole stay.

**Fix.** An excursion keeps its `Reach` when its rule leaves. That counts numbers within the stay, so it means the same in a depot's numbering.

**Tests.** `a_run_that_a_relabel_cut_stays_its_first_owners_once_its_rule_has_gone`.

**Cost.** One pass over the list when a rule that has listed any leaves the catalog. An excursion whose rule release 0.4.0 had already dropped is shared as before, with no values.

# An upgrade made 0.4.0's changes again by new rules, and mixed up queries, rules and groups

**Found by** an outside test of upgrades, before 0.5.0 was released. It needs no fault.

**How it showed.** Under 0.4.0 a query was saved with two conditions inside its aggregate swapped, and two more were added. After an upgrade by restart, a settled count of 10 was 100000.
Swapped operands in a rule listed excursions under other rules. After a renamed column, each customer's settled rows had the next one's values. A later founding anew did the same.

**Cause.** The fixes for [reordered conditions](reordered-conditions-erase-windows.md) and for [a renamed column](renamed-column-gives-a-token-the-past.md) changed what a change makes of the catalog. The roots' log and the history hold changes and not their results,
so old ones were made again by the new rules. That gave other numbers than the stored reports name. Reading the code showed two more: presets have new keys, and a `PATCH` that brings a column back relabels more.

**Fix.** `query/src/edition.rs`. The commands of 0.4.0 are made by its rules, and so is every entry of the history that does not say otherwise. The roots mark an entry only if the two may differ on it, in a way that 0.4.0 cannot read.
To undo those fixes would have brought back erased windows and a leak between customers. A mark that 0.4.0 ignores would have had it make the same mistake on going back.

**Cost.** A byte for such an entry. An edit of a query or a rule is compared three times. [Going back](going-back-loses-changes.md) after a marked entry loses the changes from there on.

**Tests.** The four in `migrate/src/edition_tests.rs`.

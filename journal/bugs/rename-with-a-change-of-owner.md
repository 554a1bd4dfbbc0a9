# A rename and a change of owner at once gave the new owner the former's past

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** `owner` became `customer`, and in the same file a sensor went from bolt to acme. No relabel was made. Acme's token got bolt's readings, excursion and note, for good.

**Cause.** Only a sensor's earlier numbers were guarded against a rename. The working number took whatever its row said.

**Fix.** A number that loses a column gets a new text only if it had that text in the column which the new one copies. Otherwise it gets none, and so its sensor is relabelled. See [how far a new column speaks](../new-columns.md).

**Test.** `owners::no_number_gets_a_later_owners_name`, and the first story of `the_judge_finds_each_leak_of_release_0_6`.

**Cost.** To drop one column and add an unrelated one in a single change relabels the sensors that have a text in it.

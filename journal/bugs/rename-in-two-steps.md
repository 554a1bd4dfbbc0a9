# A column that was renamed in two steps gave an owner the former's past

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** A sensor had passed from bolt to acme. `customer` was added beside `owner`, which is the only way while a query uses that. Bolt's readings got `customer=acme`.

**Cause.** A column that was only added spoke for all of the past. [The earlier fix](renamed-column-gives-a-token-the-past.md) had chosen that on purpose, and had not thought of a rename in two steps.

**Fix.** An earlier number gets a new text only if it had it in the column that is copied. The other order, a drop and later an add with another owner, leaked too. It was found while the judge was written, and has [the same cure](../new-columns.md).

**Test.** The second and fifth stories of `owners::the_judge_finds_each_leak_of_release_0_6`.

**Cost.** A column that copies nothing no longer describes what a sensor read before its last relabel or move.

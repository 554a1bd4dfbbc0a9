# A customer's token can see the former owner's last value through `previous`

This is still [open](../../docs/known-issues/wrong/a-token-sees-the-former-owners-last-value-through-previous.md).

**Found by** an outside test of clients and connectors. A sensor read 77 for one customer, was relabelled, and read 5. The second customer's token saw 77 in `max(previous)` by customer, in 2 runs of 2. Retiring the sensor between its owners passed.

**Cause.** `own_rows` in `root/src/read/scope.rs` goes only by a row's group, whatever its query reads. Two promises pull against each other: a relabel keeps `previous`, and such a token sees none of another's values.

**Why it is open.** No fix has been tried. To start `previous` afresh at a relabel would change documented answers for every reader. To hide each query that reads `previous` would take counts of door openings
and of energy from every customer. To hide only the rows at fault, the roots would have to know which windows hold a relabelled sensor's first reading.

**Test.** `known_issue_a_token_sees_the_former_owners_last_value_through_previous`.

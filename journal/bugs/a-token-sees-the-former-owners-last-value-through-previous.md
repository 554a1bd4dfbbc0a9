# A customer's token can see the former owner's last value through `previous`

**Found by** an outside test of clients and connectors. A sensor read 77 for one customer, was relabelled, and read 5. The second customer's token saw 77 in `max(previous)` by customer, in 2 runs of 2. Retiring the sensor between its owners passed.

**Cause.** `own_rows` in `root/src/read/scope.rs` goes only by a row's group, whatever its query reads. Two promises pull against each other: a relabel keeps `previous`, and such a token sees none of another's values.

**Why it stayed open in 0.5.** To start `previous` afresh at a relabel would change documented answers for every reader. To hide each query that reads `previous` would take counts of door openings
and of energy from every customer. To hide only the rows at fault, the roots would have to know which windows hold a relabelled sensor's first reading.

**Fixed in 0.6** by changing the promise only where the two meet: in a query that groups by the changed label, `previous` and `elapsed` are NULL where the reading before is another group's. A token sees a row only if its
query groups by the token's labels, so that is enough. It holds both ways, since the new owner's upload can come just before a reading of the former's. `for` still goes on.

| How the depot knows | Why not |
|---|---|
| A measure sees no `previous` of a number that it lacks | Needs nothing new, but also changes a query whose `WHERE` has the changed label, as most do |
| By when the reading before was logged | An old image's readings are logged late under their old number |
| A new field of `Measure` or `Recipe` | The history holds layouts, whose shapes take no new field |
| **Each number's predicate has a bit for each number of its stay** | Chosen. It is a new kind of `Term`, in a step beyond every value, so all that reads a predicate is unchanged. A wrapper would have let a peer nest them without end |

A depot with no relabel compiles and evaluates as before. Queries of earlier releases change too, where the design had them hidden from such tokens until they were put again: that needed a mark on each query, and took rows from customers.
Windows that had ended before the upgrade keep what they had. A late reading just at a relabel of before the upgrade is taken back by the new rule, so such a window can be off by that one term.

**Tests.** `a_token_does_not_see_the_former_owners_last_value_through_previous`, `no_row_of_the_group_that_a_sensor_has_come_to_rests_on_its_readings_in_another`, and all three judges.

# The reader told a former owner where its sensor had gone

**Found by** an outside test of records.

**How it showed.** A logger passed to another customer's depot, which went off the air. The former owner's whole record got 409, which named that depot.

**Cause.** `record` remarked on every stay of the sensor. Pending readings and lost uploads were named in the same way, by `ask` too.

**Fix.** One function makes those remarks for both, and keeps to the stays and times that the token may see.

**Cost.** None.

**Test.** `a_former_owner_is_told_nothing_of_the_next_owners_depot`.

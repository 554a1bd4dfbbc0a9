# A list of maintenances named another customer's depot

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** An administrator held acme's pages at a list of sites. Acme was shown the whole list, with a site of bolt's.

**Cause.** Labels within a token's own were shown whole, as if it had written them.

**Fix.** They are whole only if it has, or if its own labels have every text. Otherwise a list is cut to its sensors, and a window that holds none of them is left out.

**Test.** `a_customer_is_shown_no_depot_that_it_has_no_sensor_at_unless_it_named_that_itself`.

**Cost.** None.

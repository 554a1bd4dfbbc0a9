# A column with a space reached Alertmanager in hexadecimal

**Found by** an outside test that ran a pilot as a new customer would. `Store No` was the label `_x53746f7265204e6f`, so a route on the store never matched. No guide said so.

**Cause.** Any name that Prometheus would refuse was spelled in hexadecimal, since that can collide with no other.

**Fix.** Spaces and signs become `_`. Hexadecimal is kept for a name that would then be ours or another column's, or that has other letters than ASCII's, and the guide says so.

**Cost.** Those labels are renamed at the upgrade, so their standing alerts page once more.

**Test.** `any_column_makes_a_valid_label`, which had demanded hexadecimal for `a b`.

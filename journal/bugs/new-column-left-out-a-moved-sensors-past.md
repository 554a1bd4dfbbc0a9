# A new column left a moved sensor's past out of its customer's report

Since 0.7.0 this holds only for [a column that copies another](../new-columns.md).

**Found by** an outside test of the operator's tools.

**How it showed.** A warm truck was moved, and `client` was then renamed `customer`. The roots counted 10 warm readings for that customer. `ask` counted none, and the report left the truck out.

**Cause.** It came from [a fix](renamed-column-gives-a-token-the-past.md). To keep a former owner's readings from the present one, the archive gave no retired number any text in a new column. But a move also retires a number.

**Fix.** The archive takes the text that the roots gave it. What 0.4.0 stored may have the present owner there, so the roots' own test is applied first: no text if a column that went had another text than the sensor's newest.

**Test.** `a_column_that_is_added_or_renamed_also_describes_what_a_sensor_read_before_a_move`.

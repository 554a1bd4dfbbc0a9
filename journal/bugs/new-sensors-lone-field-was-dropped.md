# A new sensor's field was dropped if it was alone on its line

**Found by** an outside test of gateways and clients.

**How it showed.** `fridge/core` was added at a cut-off depot. Ten lines got 204, and none counted.

**Cause.** The line was read as `fridge`, and found to be unused only after the choice of what to keep.

**Fix.** The batch tells which items were removed as unused, and their lines are [kept](kept-readings-had-the-old-mappings-value.md).

**Cost.** A second sync for a request with such a line.

**Test.** `a_new_sensors_field_counts_though_it_is_alone_on_its_line_unless_it_was_taken_or_rejected`.

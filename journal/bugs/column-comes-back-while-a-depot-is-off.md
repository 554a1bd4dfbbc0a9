# A window loses readings if a column comes back while their depot is off

**How it showed.** The simulator found it, with seed 5513750. While a depot was off, one of its sensors was relabelled, a column was dropped and added again, and the roots were backed up and restored.
When the depot returned, the window that had been open showed 0 for readings that it covered.

**Cause.** After a restore, a depot tells which of the roots' sensors is which by their labels. The roots had filled the column of the sensor's old number from its new row. The depot took that number for one that it
had never had, and offered its own as forgotten.

**Still open.** Passing over blank labels was tried, and does not help, since the column is filled. To match any retired sensor by position would list readings as lost that now count rightly. A fix needs the roots to
say in which version each column was added, so that a depot can pass over those that it has not heard of.

**Test.** `known_issue_an_open_window_loses_a_relabelled_sensors_readings_if_a_column_came_back_while_its_depot_was_off`.

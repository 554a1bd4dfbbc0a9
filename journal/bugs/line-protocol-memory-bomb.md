# A request of 3 KB could kill a depot

**How it showed.** A zipped body of line protocol took a depot to a gigabyte.

**Cause.** A measurement's name of 56 KB was copied for each of its thousands of `value` fields, and memory was counted only
afterwards.

**Fix.** A batch keeps only enough of a name to show that it is longer than any sensor's.

**Tests.** `a_long_measurement_is_not_copied_for_each_of_its_fields`.

**Cost.** None.

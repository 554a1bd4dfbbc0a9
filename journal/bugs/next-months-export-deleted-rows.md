# Exporting the next local month deleted the end of the last

**Found by** an outside test of the archive's commands.

**How it showed.** Two months in Los Angeles share a day in UTC. The second export replaced that day's file with its own 16 hours, and said nothing.

**Cause.** An export took every day that it wrote to for wholly its own.

**Fix.** On a day that the period only partly covers, it reads each earlier part's first and last time from its footer. A part outside the period is kept. One that overlaps widens the period to all of itself, and is then replaced. The footers of 0.4.0 have those times already.

**Cost.** An export may read up to a day more at each end. It says so.

**What else was tried.** Three other ways were weighed, and not built. Always exporting whole days writes rows that nobody asked for. Refusing makes local months impossible. Copying the kept rows out of the old part needs a Parquet reader, and a way to join two sets of labels.

**Test.** `exports_that_meet_or_overlap_within_a_day_leave_each_reading_once_with_duckdb`.

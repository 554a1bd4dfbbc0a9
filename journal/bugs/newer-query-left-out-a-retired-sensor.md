# A query that was newer than a retirement left out readings that counted later

**Found by** a case of the simulator, which was kept as a known issue.

**How it showed.** A depot was retired while it was cut off, and a query was added. The depot turned up with a reading, which counted, and was in none of that query's rows.

**Cause.** A new query leaves out sensors that are not expected to read again, and nothing put them back.

**Fix.** `Act::Revived` does, with the `revived` that migrated catalogs already had. The root makes it when such a depot turns up. A depot asks for it whenever its log has an unreported reading from after a number's retirement, and reports nothing until its config has it.
The simulator's judges take in a sensor once it is revived.

**What is left.** [A percentile can refuse it](a-large-percentile-refuses-a-revival.md).

**Cost.** A version of the catalog, at most twice a day for each retired number. Queries that are added within a day have rows for its labels.

**Test.** `a_query_that_is_newer_than_a_retirement_has_the_readings_that_count_later`.

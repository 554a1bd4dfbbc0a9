# Late readings that filled no long gap were left out in silence

**Found by** the outside check, and then an outside test of records.

**How it showed.** A gateway sent an hour of thaw that it had held back. Until that was archived, the reader gave 200 without it, and `record`, `ask`, `rules test` and `export parquet` said nothing.

**Cause.** They asked only about a sensor's longest gaps.

**Fix.** Hubs [look through their copies](../what-a-record-lacks.md) for any reading of the period. The guesses about gaps are deleted.

**Cost.** [That of the question](../what-a-record-lacks.md).

**Test.** `a_late_reading_is_named_until_it_is_archived_wherever_its_sensor_has_gone`.

# "Could not ask" was taken for "nothing there"

**Found by** an outside test of records.

**How it showed.** A customer's logger uploaded its trip and was retired. The customer got 200 and an empty record, where an administrator got 409.

**Cause.** The root refused that token a retired sensor's history. `record` dropped the failure, and `ask` made it a note, which CSV does not carry.

**Fix.** The new question covers a token's retired numbers, and any failure of it is a lack.

**Cost.** [That of the question](../what-a-record-lacks.md).

**Test.** `a_late_reading_is_named_until_it_is_archived_wherever_its_sensor_has_gone`.

# A report denied an upload that was made just before a move

**Found by** an outside test of records.

**How it showed.** A logger uploaded a day at one depot and was moved. The report said "The depot logged nothing from it at that time".

**Cause.** Only the present depot was asked, and its "none" stood for all.

**Fix.** Hubs [look through their copies](../what-a-record-lacks.md) of every stay.

**Cost.** [That of the question](../what-a-record-lacks.md).

**Test.** `a_late_reading_is_named_until_it_is_archived_wherever_its_sensor_has_gone`.

# A late upload that was lost was not flagged at its own time

**How it showed.** A review of [an earlier fix](record-claims-too-much.md) found it. A gateway uploaded hours of readings late, and the depot lost them. For those hours the report said that nothing had been logged,
and `record` and the history said nothing.

**The cause.** An object says when a loss was logged, and not which times its readings had. A new disk does not know.

**The fix** is in `archive/src/doubts.rs`. A sensor's times rise, so what a loss held is newer than all that the sensor had logged before it, and objects' indexes say how far that was. A reader opens later objects until
the sensor has read past its period. An unusually long wait between that bound and a loss is flagged. It works on the objects of release 0.2.0 too.

**Tests.** `a_late_upload_that_was_lost_is_shown_at_its_own_time`, on a real network, and two in `archive/tests/archive/doubts.rs`.

**Cost.** A reader fetches some more indexes, and all the later ones if the sensor never read again. The bound is only as fine as the objects, so a true silence in the two days before a loss may be flagged too.

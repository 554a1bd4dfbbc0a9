# Trimming hid the hole before a break

**Found by** the simulator, in seed 809623, after [an earlier fix](copied-to-covers-what-a-hub-lacks.md). `hole` vanished after 19 s, and `copied_to` passed records that no hub had.

**Cause.** A hole is known by the break at its end. Under a short retention, trimming took the break, and the hole became part of what was trimmed.

**Fix.** A disk that has room does not trim past that hole while it is sought.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** After a break, a depot keeps up to a week of log, whatever its retention.

# Readings were archived under a later fleet, after 256 changes

**Found by** an outside test of the core.

**How it showed.** The fleet was changed 270 times while the archive was away. The first readings were archived under a version that came after them.

**Cause.** A log remembers its last 256 changes, and its legend let the oldest of those stand for all earlier times.

**Fix.** A legend says how far it has forgotten. The hub then goes by the records themselves, as after a break.

A depot's own list dates a customer's part in an excursion by the same 256. That is not fixed, since the depot no longer has the times.

**Cost.** One number in each legend.

**Test.** `a_legend_does_not_speak_for_the_changes_that_its_log_has_forgotten`.

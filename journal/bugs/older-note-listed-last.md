# A depot's older note was listed as the last

**Found by** an outside test of notes.

**How it showed.** A cut-off depot's "looking into it" came after the control room's "stock destroyed", and became `acknowledged`.

**Cause.** Notes were listed as they arrived.

**Fix.** A depot's note is put in its place by its time.

**Not taken.** Sorting all by time. The roots' own notes have a true order, which is that of their log, and their clocks may differ by seconds.

**Tests.** `notes_are_listed_by_their_times_however_late_a_depot_brings_them`.

**Cost.** Lists that were stored out of order stay so.

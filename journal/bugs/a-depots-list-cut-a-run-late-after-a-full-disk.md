# After a full disk, a depot's list ended an excursion 19 s late

**Found by** seed 8702929. A rule was edited while the disk was full, and the lists were compared. With room again the depot logged the news, and its list had the cut there for good.

**Cause.** The list was doubted at a new layout, but not when the log heard of it later.

**Fix.** That is a doubt too, if the lists have been compared since the last.

**Cost.** One more comparison, after such a disk has room.

**Test.** The kept plan, which passes under 24 timings.

# A sensor's history jumped over what another disk had counted

**How it showed.** A review of the fix that lets a displaced depot's older readings count. The depot's own disk logged two readings, an empty disk in its place counted three later ones, and the
own disk returned. Its next reading took the second as its `previous`. So `sum(elapsed)` was 1,290 s for readings that spanned 700, one opening of a door counted twice, and an excursion was listed
across a stretch that had been cool.

**The cause.** Those early readings count after the reset, and nothing parted them from the readings that follow. The simulation's judge chained them in the same way.

**The fix.** The first reading after the early ones has no `previous`, as after any lost disk. A reading with no `previous` ends any run before it, at that run's last reading. The judge now demands both.

**Test.** `a_run_does_not_carry_on_across_what_another_disk_counted`.

**Cost.** None. What it left of excursions was [fixed later](excursions-of-a-displaced-depot.md).

# A displaced depot's readings between those of the copy never counted

**How it showed.** The outside check found it. A copy had the place of a depot that was cut off, and a gateway sent it some of the same readings. When the depot returned, its readings from the span that the copy
had counted were listed in `lost`: 1,788 in one run. If the copy had caused no reset, so was the whole outage. And what the copy had counted was never archived, though the depot had it.

**Cause.** The root knew only bounds on what the copy had counted, and bounds cannot tell a reading that both disks have from one that only the depot has.

**Fix.** A process that takes over after a reset, or after some seconds of silence, names each reading that it counts: its sensor, its time and four bits of its value. The root keeps this
*tally* (`tally.rs`), and checks by the cursor's count that none of it is missing. A returning disk asks each era that it lacks about each of its readings (`depot/elsewhere.rs`).
One that no era can have is logged again, and counts. One that a tally names has counted, and is sent to the archive. Only the rest are in doubt.

The wait that keeps a brief copy out had three holes, which are closed. It was skipped whenever any hub had lately waited for budget, it was shortened by the depot's own last restart, and restored
roots had no need to reset a copy that was newer than their backup. That wait only spares a reset. A copy that stays cannot be told from a restored disk, and then the tally is the fix.

`previous` also skipped back over a lost range to a reading from before the other disk's, and so joined two runs. It no longer does.

**Tests.** Those in `sim/cases/tallies.rs`. With real processes, six copies that each stayed for a minute and were sent part of the readings left all 73,757 counted once, and the archive lacked none.
Its rows all held, by a judge that starts a sensor afresh at each of the copy's readings. A judge that counts a reading only if it is its sensor's newest so far can accept no fix for such a copy.

**Cost.** Reports and requests gain a field. A reading takes one or two bytes on the uplink and at the root's door, for the first 20,000 after such a start. A hub spends at most a sixth of its
part of the limit on that. The root keeps about 70 kB for each tally until 200,000 more readings have counted, and 32 MB in all. In a harsh run that [raised the share from 1.38 to 1.62%](../runs/cost-of-the-fixes.md#where-the-rise-came-from), and [some of it was for nothing](tallies-for-nothing.md).
A depot that starts just as the roots are restored is current up to 12 s later.

**What is left.** Naming every reading for good would take 10% of raw volume, and the root cannot know that there is a disk to come back. So what a copy counts after its tally still puts the depot's readings of
that time in doubt. The archive could settle all but the last minute of that, if a hub read it for the depot. That has not been built. The hub would have to send the depot hours of another disk's readings over
its uplink, the depot would be stale until it had them, and its reset would wait for a store that may be down. It could instead be settled first and log those readings again later, but a settlement cannot be amended once a report rests on it.
`known_issue_a_depot_doubts_its_readings_among_those_that_a_copy_counted_after_its_tally` shows it.

A disk that has run for long has no tally either. Its hub makes up for most of that, with [exact last times](doubt-after-a-lost-disk.md) and [sums of its reports](../replaced/resent-readings-not-archived.md).

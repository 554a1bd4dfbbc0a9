# Damage to recent readings cost intact ones, and changed answers

**How it showed.** Three ways, each with 64 bytes or one page of the newest segment destroyed.

- In a running depot, during an outage: every intact batch after the damage was given up, and the depot was reset. 8,901 of 11,401 readings counted.
- In readings that had been covered for under a minute: the depot was reset, so an unharmed fridge left `latest`, and its excursion was ended.
- At the very end of the log: it passed for a torn write. 600 acknowledged readings were gone, and `lost` was empty.

**The cause.** A depot works out what it has reported from its saved totals and from every reading since. Those readings were in one place only.
The root has just intervals, so nothing else could stand in for them.

**The fix** is in `log/src/mirror.rs`. Each plain segment has a mirror, with the same bytes at the same offsets, until the totals have passed it. A damaged
segment is made good from it frame by frame, so nothing is lost at all. A frame is mirrored only after its sync, so a mirror cannot bring back a batch that
was refused. A mirror that disagrees with its segment in any whole frame is not used.

Saving the totals with every report was the other way. It would have written far more, and done nothing for readings that are not yet covered.

**Tests.** `log/tests/log/guarded.rs`, and `damage_to_readings_that_were_covered_a_moment_ago_changes_no_answer`. The two older tests of damaged disks now
remove the mirror as well, so that they still meet damage that cannot be made good. The test of a torn batch leaves that batch out of the mirror, as a power cut would.

**Cost.** Each batch is written twice, but synced once. Mirrors take 0.5 to 1 MiB, and up to 17 segments, about 9 MiB, in a long outage. A full disk gives up all but the newest.

**What is left.** The mirror is [synced only before a report](damage-to-both-copies.md), so after a power cut it may lack readings that were not covered. If the same bytes are gone from both files, those readings are lost. At the log's end
they are [listed](damage-at-the-end-unlisted.md). In the last covered minute the depot is still reset, which is a known issue.

**Three faults that a review found in the first fix,** each now with a test in `guarded.rs`.

- In an outage of over 16 segments, ending a damaged segment removed its mirror just before the repair. The segment before the last now keeps its mirror.
- Only one missing last segment was brought back, and never a log's only one. The mirrors of the others were then removed, though they held every reading.
  Nor was a segment made good if the next had lost its head too.
- A mirror that had stopped short passed for the whole of a segment that had a gap, so the rest was gone and not listed. A mirror must now always add up to the next checkpoint.

# An old image's readings count under newer labels than their receipts name

**How it showed.** A check from outside put back an image from before a relabel, and sent it a reading before it linked. The receipt had `fleet: 0`, and the archive has 1.

**Cause.** A rebase offers a reading under the number that its sensor has in the line. That line has heard of the relabel.

**Still open.** These were weighed from the code, and none was built.

| Option | Against |
|---|---|
| Keep the old number | A query that was added after the relabel leaves that number out of its later windows, so the reading would be in no row. The archive's `fleet` goes by log time, and would name a version that has other labels |
| Keep it, and have the roots put the sensor back into those queries | That is the whole fix, with a `fleet` for each batch in the archive. It [was built once](../replaced/old-copy-logs-under-old-labels.md), and would now need an entry in the catalog's history too |
| Keep it only for readings from before the line heard of the relabel | No query leaves those out, but an image's are later. It would help [strays after a restore](restore-and-lost-disk-relabelled.md) only if the new line heard no sooner than the old one had |
| Log it again at a later time | The contract lets such a reading count later, so this would meet its letter. The labels would be the same as now |

The present labels are at least those that the sensor had when the reading was taken, and every query and rule has the reading.

**Test.** `known_issue_a_reading_that_an_old_image_takes_before_it_links_counts_under_newer_labels`.

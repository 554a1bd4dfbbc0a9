# Readings that release 0.2.0 dropped stay unlisted after an upgrade

**How it showed.** A tester found it. Under 0.2.0, damage to covered readings reset a depot that had a backlog. Of 13 readings, 11 counted and `lost` was empty. It was the same after the upgrade.
When an image from before the damage was put back, one of the two was listed. The other was on the disk, and neither counted nor was listed.

**Cause.** That release had one floor for a whole depot, and passed over readings under it though they were new for their sensors. Their time is covered, so nothing looks at them again.
The image probably lists only one because the damage had left [the mark short](../replaced/short-marks-after-an-older-reset.md). That was inferred from its log, and not traced.

**Still open, and not tried.** Each sensor now has its own floor, so this release drops no more. It does not search for what was dropped before.

**Test.** `known_issue_readings_that_the_last_release_dropped_stay_unlisted_after_an_upgrade`. The simulation cannot run that release, so a disk that hides a reading until it is covered stands in for the floor.

# History paged if its sensor had just been relabelled

**Found by** [the outside check](../runs/outside-check-of-edits-and-outages.md), twice, and then by the simulator in seed 8402717.

**Cause.** An event is marked as history by its sensor's number and its log time. The batch is logged under the new number, but a rule's events go under that of the newest reading, which is the old one until the sensor reads again.
So it took a sensor that was quiet after its relabel, and a plain try with a live one passed.

**Fix.** The mark is for every number of the stay. What a look back restates afresh is marked anew, since that too may go under another number. No test shows that second case.

**Test.** `history_pages_nobody_though_its_sensor_has_just_been_relabelled`, and that seed's plan.

**Cost.** None.

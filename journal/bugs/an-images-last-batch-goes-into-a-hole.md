# An old image's last batch went into the hole that followed it

**Found by** the simulator, in seeds 398, 800554, 817373 and 930053. That batch was pending though it had counted, was not archived, and after a restore was listed as lost.

**Cause.** A rebuild from totals gave up the image's last log time, in case the covered log had a second batch there. A gap is filled from its end, so any hole kept it from coming back.

**Fix.** The depot first asks the hubs for that one log time, and gives it up only if a copy has more. To keep it always would leave an ordinary gap unfillable whenever an image is made between two batches of one millisecond.

**Test.** `an_old_disks_last_batch_is_archived_though_a_hole_follows_it`, which was a known issue's, and those plans. `an_image_that_was_made_between_them_gets_the_second_back` has the other case.

**Cost.** One more round trip in such a rebuild. The gap still cannot be filled if the image was made inside that millisecond, and every holder of it is out of reach just then.

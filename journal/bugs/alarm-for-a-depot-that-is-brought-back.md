# A depot that was brought back was said to have lost its disk

**How it showed.** A tester retired a depot and brought it back with its disk whole. The critical alarm `readings_lost` said that its disk had been lost or replaced.

**Cause.** A return is a reset, and the alarm took every reset for a lost disk.

**Fix.** The root notes that a reset was only a return, unless an alarm for a lost disk is still due. The alarm is then raised only if the depot names a stretch that its disk lacks, as one with a new disk does.

**Tests.** `a_depot_that_is_brought_back_is_known_to_have_lost_its_disk_only_if_it_has` and `a_depot_that_is_brought_back_has_lost_only_what_it_names`.

**Cost.** A flag for each depot in the snapshot.

**Not a bug.** A depot that returns after a copy has counted readings in its place raises the alarm too, though the archive may prove to be whole. Nothing shows what else the copy had acknowledged.

# An upgrade of a folder of 0.3.0 stretched a moved sensor's excursion

**Found by** a review, which compared the list of excursions before and after upgrades that followed random changes. Release 0.4.0 does the same.

**How it showed.** A warm truck was moved, which ended its excursion after 7 s. After `up` it had lasted 26 s, and overlapped the truck's next one.

**Cause.** A run is cut at the report that first shows its sensor's retirement. The migration leaves out the reports since the snapshot, and the depot sends them again as one, which ends after the upgrade.

**Fix.** The migration keeps the log time at which each depot first showed each fleet, and such a run is cut there.
Setting the catalog's `ended` would have needed no new field, but that goes to depots and changes what they count.

**Test.** `a_run_that_an_earlier_release_cut_with_its_sensor_keeps_its_end`.

**Cost.** One entry in the roots' state for each depot and change of fleet since the snapshot.

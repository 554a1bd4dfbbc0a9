# One depot's key could erase every other depot's excursions

**How it showed.** A million made-up excursions, dated a week ahead, pushed out all true ones that had ended, with their
acknowledgements.

**Cause.** The roots kept the newest million of the whole fleet. The alerts that wait for Alertmanager were bounded in the same
way.

**Fix.** When either is full, the depots that hold the most give way, down to an equal share. A depot that holds less loses
nothing. At first that also dropped a busy depot's excursions from among the newest million, which promise 7 forbids. So an
excursion goes only if it is beyond its depot's share and is not among those.

**Tests.** `a_depot_that_makes_up_excursions_pushes_out_only_its_own`,
`a_busy_depot_loses_none_of_the_newest_to_a_quiet_ones_old_excursions`.

**Cost.** A full record can hold up to two million, in about 300 MB, and is gone through once a minute. A stolen key can still push
out its own depot's.

# One depot's key could erase every other depot's excursions

**How it showed.** A million made-up excursions, dated a week ahead, pushed out all true ones that had ended, with their
acknowledgements.

**Cause.** The roots kept the newest million of the whole fleet. The alerts that wait for Alertmanager were bounded in the same
way.

**Fix.** When either is full, the depots that hold the most give way, down to an equal share. A depot that holds less loses
nothing.

**Tests.** `a_depot_that_makes_up_excursions_pushes_out_only_its_own`.

**Cost.** In a full record, a depot with many excursions keeps a shorter history than one with few. A stolen key can still push
out its own depot's.

# Owed windows settled without a sensor that had left during the outage

**Found by** an outside test of the core, and a record of clients' requests.

**How it showed.** A depot was cut off for 140 s, and its only vaccine fridge was relabelled meanwhile. On its return each owed window was settled at 0 for 10, and `export windows` wrote those zeros as exact.

**Cause.** A row left a depot out of each window that began after the change, once its cursor had heard of that. The row covered it only to the start of the outage.

**Fix.** [One function](../done-with-a-window.md) asks whether the row covers the depot to where it heard.

**Cost.** Those windows settle when the debt is paid.

**Test.** `owed_windows_wait_for_a_depot_whose_sensors_left_during_its_outage`, and `nor_one_from_after_it_had_left` against waiting for too much.

# A pending reading counted in a stay that had ended

**Found by** seed 800577.

**How it showed.** A sensor moved away while its depot was cut off, came back, and was retired. A reading from while it was away then counted under the number, and so the labels, of its first stay.

**Cause.** Intake took the reading's own number unless that stay had ended, and else the working one. With no working one it fell back on its own again.

**Fix.** It falls back on the sensor's last number.

**Tests.** `a_pending_reading_counts_in_the_last_stay_of_a_sensor_that_came_back_and_was_retired`, and that seed's plan.

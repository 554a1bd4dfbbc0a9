# A repeated frame counted twice at a depot that had not heard of its move

**Found by** a review of the fixes to gateways, on real processes.

**How it showed.** Each of 31 frames was delivered twice while the sensor moved to a depot that was cut off. 56 counted. With every link up, 32 did.

**Cause.** Two fixes that were made side by side. [A kept reading](moved-sensors-messages-dropped-by-both-depots.md) lacked [its frame](lorawan-frame-counted-twice.md). The old depot also knew repeats only of sensors that it still had.

**Fix.** The frame is kept with the reading, at 30 bytes each. Repeats are known for any sensor that the depot has had.

**Test.** `a_frame_that_is_delivered_twice_counts_once_at_a_depot_that_has_yet_to_hear_of_its_move`.

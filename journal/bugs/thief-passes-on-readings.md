# A depot's key passes on false readings of any sensor that was once there

It is [open](../../docs/known-issues/theft/a-stolen-depot-key-passes-on-false-readings-of-a-sensor-that-has-left.md), and no fix has been tried.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a depot passes on a reading that is dated an hour after its sensor left, and it counts.

**Cause.** An honest depot passes on what it took before it heard of a move, which may be any time later. The new depot takes that on trust.

**Fix to try.** Make a passed reading pending if it is dated after the old depot reported that it had heard of the move. Earlier ones cannot be told from true ones.

**Test.** `known_issue_a_stolen_depot_key_passes_on_false_readings_of_a_sensor_that_has_left`.

# After a restore, a `for` left out a sensor that had since been moved or retired

**Found by** the simulator, in seed 838728. A count over `latest` was 2, and the truth 3, until the depot reported again.

**Cause.** Trimming keeps nothing for a retired sensor, so the search for a `for` did without such readings. It asked whether the sensor is retired now. Restored roots ask for a time at which it still worked.

**Fix.** It asks whether the sensor was retired at that log time. If not, the readings are fetched.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** Such a depot fetches before it reports, and breaks if nobody has that log, as for any working sensor.

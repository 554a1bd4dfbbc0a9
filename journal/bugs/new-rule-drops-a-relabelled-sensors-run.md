# A new rule dropped the run of a sensor that had just been relabelled

**Found by** the simulator, in seed 1409. It was first taken for the judge's fault, since the judge of readings in order lets such a run be missing.

**Cause.** A report that showed the relabel was on its way when the rule was put. The depot then looked back from the earlier cursor, and told of the run. The roots take an event of a number that is already retired
only from a look back, and knew one only if an earlier report had said that it was going on. So a slow look back listed the run, and a quick one did not.

**Fix.** They take it under any rule that the cursor before the report had yet to look back for.

**Test.** That seed's kept plan.

**Cost.** None.

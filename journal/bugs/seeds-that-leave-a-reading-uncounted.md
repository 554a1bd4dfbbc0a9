# Seeds that leave a reading uncounted or unarchived

All have since been [traced and fixed](../small-causes.md). At the time none had been traced, so the judge might have been at fault.

**Found by** [the last sweep for 0.5](../runs/seeds-of-0.5.md#the-last-sweep). Four were shrunk, and these faults are among what was left:

| Seed | Faults |
|---|---|
| 5010433 | A clone, a hub's disk that is damaged and then lost, and a restore |
| 5012100 | The depot's disk is wiped while its hub is paused, cut off and restarted |
| 5006695 | A retirement and a return, and two moves during an outage. Twelve readings wait for a move |
| 5005573 | A clone, a hub's full disk, and power cuts at two hubs |

**Test.** Their plans.

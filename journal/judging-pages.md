# Judging pages in the simulator

**Status.** It stands.

**Problem.** Which page is owed is a pure function, but its tests had one fridge and no network. No simulated world had a maintenance or an Alertmanager.

| Option | For | Against |
|---|---|---|
| Add maintenances to every world | The most meetings with faults | They travel to hubs, so every seed and kept plan is drawn anew |
| A model of the roots alone, with made-up events | Fast | It has only the orders of events that we think of |
| **Play one of a seed's worlds again, with pagers** | No other world changes | About 0.6 s a world in a debug build, so only one seed in eight has it |

**How it judges.** The stand-in Alertmanager is the least forgiving: an alert must fire for 3 s, and the same labels never page twice. It is away now and then, and a new leader starts that count again.
The judge keeps its own list of windows, and takes labels from the simulator's roster. It takes the listed excursions and `explained` as true, since those have their own judges.

**Does it bite?** Two bugs were planted, each for 60 seeds. A page that keeps its labels after a maintenance was caught in 22, and a note that always counts in 18.

**What it does not see.** The daemon's own timers and its questions to Alertmanager, which only tests of real processes reach. What a note's author had seen. Pages that are sent too often. Worlds that never heal are not judged for missed pages.

**Runs.** 299 of the first 300 seeds pass. Seed 139 fails, and is not traced: a later window may cover a note that is dated ahead. A sweep from seed 1,000,000 was stopped unfinished.
It had missed no page, and other judges had failed 1000263, 1000677, 1001350, 1001605, 1002261 and 1002322. The 20,000 seeds are still to run.

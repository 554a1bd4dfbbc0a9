# A hub always answers

**Status.** It stands.

**Problem.** A hub is down after 2.9 s of silence. When the largest returned, its depots' configs came in one frame that took 3.7 s to decode, so it was called down again. A change of rules welcomed 3,000 depots from the same thread.
The [stagger](a-hubs-running-cost.md) spread welcomes by the clock, and knew nothing of places, revisions or frames.

**Choice.** One queue holds what the root has said, the revisions and the welcomes. A step does one *slice* of it, counted in the sensors and measures of the configs concerned, and a rest of 2 ms follows.
A slice's messages are coded side by side on the hub's workers. The root's large frames are decoded on another thread, and the root always splits its places.

| Option | Why not, or why |
|---|---|
| Measure each step's time | The hub has no clock within a step, and the simulator could not play it |
| A budget for each step | The driver takes up to 128 events as so many steps, at one time. So the budget is for all steps at one time |
| Decode the root's frames a few at a time, on the main thread | It would answer, but be full for seconds, and heartbeats with credit would wait in the stream |
| Hand out one frame at a time, as for a depot | Each would wait for a turn of a busy main loop. A root is trusted, so all that it has sent goes at once |
| Take up a revision member by member | A report counts whole revisions. One has at most 48 members, whose configs are made side by side |

The root had split its places only while no other link was waiting, so as not to part a hub's burst of depots. The rest of a split now keeps its turn instead. Revisions take turns between hubs, and begin with the stores.

In half of the simulator's seeds, hubs have a slice of one piece of work, so the queue meets every fault. The bound is asserted after each step.

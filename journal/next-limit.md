# What will stop the root next

This is a design. None of it is built.

**Problem.** Every root applies every report on one thread, and holds every depot. [At twenty times
Coldway](runs/nation.md) that is enough when calm, and already too slow when thousands of depots move or return at once.

![The root's cost against the fleet's size](../benchmarks/scale/outlines.svg)

**Choice.** Let the leader wait for its followers, and send less through the log. Then split the state by *hubs*, and not by queries.

**What decided it.** Arithmetic from the measurements. The sizes below are straight-line estimates.

| Limit | Measured | Reached at about |
|---|---|---|
| Taking every depot back after an outage, within 15 s | 30,000 depots in 27 s, and in 61 s when a follower fell behind | 5 to 11 times |
| Moving the depots of a sixth of the hubs, within 6 s | 5,000 depots in 11 and 15 s, of which about 2 s is noticing | 6 to 9 times |
| `fleet apply`, whose body is limited to 64 MB, and which holds up the thread that applies reports | 0.5 to 1.3 s at Coldway's size | 4 times, for a pause of under 4 s |
| Answers that list every depot, and alarms that judge them all | A third of a core at twenty times | 60 times, for a whole core |
| The applying thread, when calm | Up to half a core at twenty times | 40 times, with nothing left for faults |
| A follower that applies more slowly than the leader | Nothing slows the leader for it. After an outage one answered nothing for 38 s, and dropped its hubs | **Reached at twenty times** |

## The way past

1. **The leader waits for a follower that has hubs.** Each root would say in its heartbeats how far it has applied. While one that holds hubs' links is over a second
   behind, the leader would grant less credit, so that reports wait at the hubs, where a later one replaces an earlier. Now they wait in the log, where every one must
   be applied. A root that stayed behind would give up its hubs a few at a time, and then be waited for no longer.
2. **Patches to the fleet.** `fleet apply` already has the difference. It would send only that, with the version that it was
   made against, and the index would follow the depots that it names.
3. **Hubs compile.** The catalog's queries are small, and a hub needs only its own depots' labels. A move would then cost the
   root no compilation. The digest shows when a hub's compiler disagrees, and the root's config remains the fallback.
4. **Hubs spread over the roots again** after a root returns, so that no one root decodes for all.
5. **Regions.** A region is a group of three roots that owns about 200 hubs, with their depots, cohorts, placement and budget.
   A depot's fallbacks are in its own region, so a move never crosses groups and the proof of exactly once is unchanged.
   - Every fold already merges. So a region publishes each row's interval and coverage, and a stateless front adds the intervals
     and takes the least coverage. A region that is down makes its depots stale, and nothing else.
   - A top group holds only the catalog and tokens. It divides each bound among the regions as a root does among hubs, and gives
     each a fixed part of the traffic limit.
   - Moving a depot to another region is retiring it in one and adding it in the other, at one cursor.

Splitting by query lost. Each shard would still need every depot's cursor and every move, which are what cost most. And one
report would have to commit in several logs at once.

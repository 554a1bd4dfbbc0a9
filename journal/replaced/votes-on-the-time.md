# Putting a root's clock to a vote

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

A root cannot tell a clock that is a year fast from a year's shutdown, so it needs a second opinion.

| Whose | Why not, or why |
|---|---|
| The depots' covered times | My first plan. They came from the root, so a root that was once wrong could never be corrected. After a long shutdown they are as old as its own record. |
| The other roots' | There may be none. Followers do use the leader's. |
| A wall time in every hub's hello | It costs bytes in each handshake, and a hello can wait at a follower for any length of time. |
| **The hubs', asked for only in doubt** | Chosen. It costs nothing otherwise, and no depot hears a time until the vote is counted. |

I first required two clocks to agree within a minute. The simulator's month-long shutdown failed, since its clocks had drifted minutes
apart. Agreeing on the date is now enough to make a time eligible, and closer agreement ranks the eligible.

## Minutes out

At first a root asked only if its clock was over 25 hours from the recorded time. In a `harsh` run (seed 201) the roots were restored from a
backup while the first one's clock was 90 s fast. It led, was believed, and every depot's log followed it. Its clock was corrected seconds later,
but that looked like a step, which must last 10 minutes. The other two roots and three of the four hubs had true clocks throughout.

| Option | Why not, or why |
|---|---|
| Believe a step at once if it comes soon after boot | The logs have followed by then, and take 20 times the error to come back. |
| Hold the same vote from a minute on | Every outage of over a minute would end in 503s, and a tie with one wrong hub could beat a true clock. |
| **Answer by the clock, but steer no depot until it is seconded or overruled** | Chosen. A true clock costs one round trip to a hub. |

A single hub cannot overrule a root, so a fleet with one hub still believes its root.

# What the late seeds of 0.6 have in common

At be8ba250, 23 of the first 2,000 seeds were late. We shrank 13 of those that had no kept plan, and read the traces of eight, with those of four older plans. We had hoped for one or two causes, and found nearly one for each.

| Seeds | Cause | State |
|---|---|---|
| 280, 1860 | [A depot had left a hub that turned out to be well](depot-left-a-hub-that-was-well.md) | Fixed |
| 597 | A run stays open through an outage of 45 minutes, and a gateway's late readings restate it 800 times. An open run is never owed, so 2,700 events go as a backlog, under a limit of 1% | Open. The first report could restate each such run once, as a look back does. That changes which ids the roots see, and was not tried |
| 189 | Two rules are put 1.8 s apart, at a depot that is slow to look back. Each session's first report waits, and then has the time at which that session began | Open |
| 1438 | A depot that is sent home waits 2 s for log before its first report, and that hub then fails | Open |
| 217, 614 | A second hub fails during the move, or a hub that is not heard goes on welcoming its depots, with a beat of 3 s | Open, as [moves that take too long](../../docs/known-issues/stuck-or-late/a-move-can-take-longer-than-a-depot-stays-fresh.md) |
| 51 | Under a limit of 0.6% one handshake is 14% of a lone hub's minute. The root counts 87% while less than 75% was sent | Open, as [before](throttled-below-three-quarters.md) |
| Plans 1300, 1924 | A copy is given its turn, and must first fetch the other's log | Open |
| Plan 6101774 | A copy is given its turn, opens its session, and makes no report for 6 s | Open. What it waits for was not found |
| Plan 931710 | A depot with a full disk fetches log again and again, and never opens its session | Open |

Nine of the 13 have links of 200 ms each way, so those are where a new seed is most likely to be late.

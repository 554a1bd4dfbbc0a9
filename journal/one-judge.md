# One judge of health: the root decides moves

**Status.** It stands. [Bugs since](bugs/by-decision.md#one-judge).

**Problem.** At 523ac1b each child guessed whether its parent was well, in eleven different ways, and moved on its own guess. A
move needed a dial, a handshake and a lookup, after the failure. Twelve of the seventeen known limits came from that and from
[the budget](one-budget.md). With 4 hubs and overlapping failures, recovery took 18 to 46 s.

**Choice.** Links are kept open before they are needed, and only the root uses them. Any root takes a hub's link and forwards to
the leader. A depot keeps idle links to its next two hubs. The root calls a hub down when it is silent, and places its depots at
once. Hubs watch each other, but only to tell the root whom to probe.

**What decided it.** Recovery in seconds, with `tiertrack-lab bench … --cellular --hubs 40 --seed 101`, each on its own machine of
8 cores. The old design, the loser, is 523ac1b, run with `--program` on the same faults. [BENCHMARKS.md](../BENCHMARKS.md) has
current figures.

| Run | 523ac1b | First build of this design |
|---|---|---|
| `reparent` | 1.37 | 0.92 |
| `blackhole`; `paused`; `from-roots` | 3.27; 4.21; 3.68 | 1.78; 1.66; 3.32 |
| `failover`; `paused` | 2.10; 1.92 | 2.50; 2.30 |
| `storm`; `country` | 1.65; 6.24 | 1.07; 8.22 |
| `cascade --workload hard`, at 40 hubs; at 4 | 2.64; 17.96 | 2.57; 2.36 |
| `calm`: uplink, in B/s | 111.6 | 95.2 |

It lost two of those at first. Both are under "Wrong guesses".

The finished design, 7e2d0ce, later [took turns with 523ac1b](runs/release-0.2.0.md#against-release-010-in-turn) on three seeds, with 10 cores for each network.

| Run | 523ac1b | 7e2d0ce |
|---|---|---|
| `reparent` | 1.36, 1.42, 1.51 | 0.68, 0.84, 0.68 |
| `blackhole` | 3.14, 3.34, 2.51 | 1.79, 1.96, 1.54 |
| `failover` | 1.66, 1.94, 1.89 | 2.19, 1.24, 1.24 |
| `storm` | 0.93, 1.34, 1.22 | 1.01, 1.31, 0.98 |
| `storm --variant country` | 8.36, 4.25, 3.77 | 3.34, 3.17, 3.15 |
| `calm`: uplink, in B/s | 111.6, 111.4, 111.9 | 94.5, 94.2, 94.6 |
| `calm`: share in the first minute, % | 0.69, 0.68, 0.69 | 0.79, 0.77, 0.77 |

The loss of a hub costs about half of what it did. A regional storm is no quicker, one failover was slower than any of the old design's, and starting costs more bytes.

## The options

**The region as the unit, as a partition is in Kafka.** We priced this on paper and did not build it. A hub would take over a
whole region under a new generation, and a move would be one small message. But an adoption already is one small message when a
cohort moves whole, since no values are sent then, and it takes about 40 ms of a 900 ms recovery. The rest is cellular round
trips, which regions do not save. A depot that cannot reach its region's hub would still need a move of its own, so the subtraction
that regions remove would have to stay. It would have rewritten the part of the core that has never given a wrong answer, to save
at most a twentieth of the time.

**Numbered assignments, or following the last welcome.** The root could number each placement so that a depot ignores an older one.
Then an assignment that fails half way needs a second to undo it. A depot instead follows whichever hub welcomed it last. That is
safe because an adoption names the cursor that it rests on, and is refused if that has moved. Its price is that a hub with a stolen
key can attract the depots that stand by there.

**One idle link or two.** Both were built, as `--tune standbys=N` in 6cdb248. One costs 1.1 B/s less, and recovered from a
country-wide storm in 5.6 s against 9.7 s, before the dials below were tamed. But with one, a depot whose fallback has failed or is
slow has to dial in the middle of its move, and in the simulation most depots that went stale with a path had only one. Overlapping
failures are the main job, so it is two, and the setting is gone.

**A hub's links to all roots, or to two.** A third link costs a handshake at every start and saves a dial only when two roots fail
together, in which case there is no leader anyway.

**Who notices silence.** The leader cannot, since a paused follower would make a third of the hubs look dead. The root at the end
of the link does, because only it knows that nothing is waiting to be read. The leader notices a silent root, and switches its hubs
to their other links before anyone judges them.

**Faster heartbeats, or watchers.** A hub speaks once in 2 s, so the root needs 2.9 s to be sure. Two heartbeats a second would
cost 0.6 points of share. Echoes between hubs cost none, and bring it to at most 1.4 s. A hub that is cut off only from the roots
still echoes, which is why `from-roots` takes twice as long.

## Wrong guesses

- **"A dial is cheap, so a depot that doubts its hub can dial freely."** A dial that is answered becomes a handshake. When the
  machine was slow, every depot doubted every hub, and the handshakes made it slower. `flood` doubled its uplink with no fault at
  all, and `country` took 10 s. Now a handshake in progress counts as a link, and after an outage home goes first.
- **"Depots should report out of turn when there is a new leader."** They should when the old one is lost. Their reports wait at
  the other roots, so the election and the cellular round trip overlap. Our first try at that was slower, 2.6 s against 2.2,
  because it still skipped a hub whose depots had just reported, and now those reports were from before the failure.
- **"Any message shows that a hub is alive."** An announcement in the middle of a beat put the deadline off by up to 2 s.
- **"Every dial can be given up after 2 s."** Then nothing ever connects over a path whose round trip is 2 s. One in four is patient.
- **"A hub with no depots needs no stamp on its heartbeat."** One that had been slow once was then slow for ever, and its depots
  never went home.
- **"A hub's port can open as soon as its root starts."** When all roots restarted, hubs spent their dials on roots that had no state
  yet, and then waited for the bucket: 19 s. The port now opens once the root can answer, and the same restart takes about 2 s.
- **"A hello from a run that the roots have replaced is from a dead process."** Two roots forward independently, so the dead run's hello
  can come second. The live hub was then taken for the past one, and shut out until it was restarted. A past run is now refused once, since
  only a live one dials again.
- **"A restarted depot can wait until its old process is stale."** That is 10 s, and was the worst recovery in every run of chaos. Its old
  hub now says that the old process has hung up.
- **"A slow hub is well again when it has not been slow for a while."** One that was waiting for credit said nothing, passed for well,
  and got its depots back. Only a prompt report clears it.
- **"Going home is free."** Nothing is reported during a move, which takes up to 2 s. A depot that had just missed a report was called home
  with 4 s of its 7 already gone. We first required fresh coverage, and then a depot whose every report was late never went home, though it
  had most to gain. The call now follows a report that the depot was in.
- **"Sending only the difference is enough."** The root lets an answer to a call lapse, and the hub did not know. The same answer to the next
  call was then no difference, and the depot stayed away for good. Nor is one entry for each name enough: the request of a dead process, or
  of a copy that had to wait, hid the one that mattered.
- **"No excuse will be needed in the simulation."** A depot is stale about 7 s after its last coverage, and a silent failure can take
  4 s of that. So two in a row, the second hitting the hub or root that the depot is moving to, can still make it stale for a moment.
  Only reporting through two hubs at once would prevent that. The simulation counts it as `StaleInDoubleFault`.

# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures
are from the commit at which they were taken. Current ones are in [BENCHMARKS.md](../BENCHMARKS.md).

**The protocol**
- [Foundations](foundations.md): disposable hubs, held rows, the beat, TCP, Raft
- [Send intervals, and name places in the log](intervals-and-cursors.md)
- [Moving depots between hubs](reparenting.md), and [leaving one that is silent or slow](replaced/silent-hubs.md)
- [Where a recovery's time goes](replaced/recovery.md), and [the margin of a move](replaced/margin-of-a-move.md)
- [Stale with a path](replaced/stale-with-a-path.md): the simulation's last failing seeds, and double faults
- [Maxima over `latest`: merged, or kept per depot?](extremes.md)
- [A depot that loses its disk](lost-disks.md)
- [Time](clocks.md)
- [Clocks that are years out at boot](wrong-clock-at-boot.md)

**Bytes**
- [Dividing allowances](dividing-allowances.md)
- [Holding the 2% limit without slowing recovery](replaced/governor.md)
- [Sharing the limit when faults never stop](replaced/pool.md)
- [Running short gently](replaced/running-short.md)
- [The wire encoding](wire-encoding.md)
- [What a new link knows already](cold-links.md)
- [What a connection costs](handshake-bytes.md), and [a start](first-minute.md)

**Queries**
- [The root compiles them](who-compiles.md), and [how quickly](compiling-layouts.md)
- [A `WHERE` as a step function](where-as-step-functions.md)
- [`for` and `previous` are rebuilt from the log](held-for.md)
- [What a change of queries costs a depot](changing-queries.md)

**Depots**
- [The log](depot-log.md), and [its compression](log-compression.md)
- [Clients cannot hold up reports](depot-daemon.md)
- [Memory](footprint.md)

**The control room**
- [A root whose disk went back in time](old-disks.md), and [sensors that a restored one has forgotten](forgotten-sensors.md)
- [A root whose bytes are wrong](damaged-roots.md), on disk or in memory
- [Elections on a slow disk](slow-disks-and-elections.md), and [a full one](full-disk.md)
- [Serving answers to many screens](serving-answers.md)
- [The page](control-room-page.md), and [alarms](alarms.md)
- [Caps that strangers cannot turn against us](strangers-and-caps.md), and [revoking a parent](revoked-parents.md)
- [The root at scale](root-at-scale.md)

**Checking and measuring**
- [The simulation](simulation.md)
- [A checker that shares nothing with the system](checker.md), and [what it first found](runs/bench-findings.md)
- [Checking every promise from outside](runs/promises.md)
- [Reviews of the protocol](runs/review.md), and [one library for each job](libraries.md)
- [The generated workload](generated-workload.md), and [the hard workload](hard-workload.md), and [starting 1,541 processes](starting-a-network.md)
- [The baseline](runs/baseline.md)
- [On many machines](runs/many-machines.md)
- [Twenty times Coldway](twenty-times.md)
- [Against Prometheus federation](prometheus.md)

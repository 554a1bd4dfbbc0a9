# What a screen costs in a large fleet

**Status.** It stands.

**Problem.** The national fleet has 200 streams of a few queries, and 5,000 views of one depot. One query's answer was 4.8 MB at 30,000 depots, nearly all of it `sources`.
Reading the code showed more:

| Work | How often |
|---|---|
| A pass over every depot, to see whether this root can judge staleness | For each screen, five times a second |
| A copy of every depot, while reports wait, and then every `Source` | For each frame |
| For each depot with a silent sensor, a pass over all its measures' sensors | For each frame |
| Serialising and deflating the changed sources | For each different list of queries |
| Ten signs for each depot, in a map whose keys are strings | Each second, at the leader |

The page also took every row of every query, and drew a mark for each depot. A root took only 1,024 connections.

## Options

Only the last was built. The others' figures are arithmetic, for 30,000 depots of which 500 change between two frames.

| | For | Against |
|---|---|---|
| Leave out `sources` by default | The cheapest | The contract says that `sources` has every depot |
| Copy only the depots that a request needs | No state between reads | A national row needs them all: about 10 MB under the lock. Silent sensors' cells would still be found afresh |
| Keep each depot's view in the state | Reads cost nothing | Every report pays, at every root, with no screen open |
| **A reader that follows the state's list of changed depots** | The lock is held for 500 copies. What follows from silent sensors is kept until they change | A missed change would be a wrong answer |

Against that risk, the simulator takes all its answers through one long-lived reader. At each recovery it also compares them with those of a new reader on a restored state.

Staleness is not kept in the table, since time alone changes it. It is judged from the view whenever it is needed.

## Other choices

- **An event is two deflated pieces,** the sources and the rows. Pieces already joined into one gzip stream, so screens of different queries share the first.
- **A view of one depot has its own frame, once a second.** A shared frame would have to hold every row of every query by depot: 300,000 rows, to show ten.
- **The summary is in the stream, and is not polled.** Polls come at random times, so each would need its own barrier and its own pass.
- **Readers of all queries have their own frames.** One scrape of `/metrics` would otherwise make every screen wait for all rows.

## What still passes over the fleet

These read a few fields of every depot, and allocate only for those with trouble. We left them, since a sixth of the depots change in every beat anyway.

- A shared frame finds each row's least coverage, and which sources have turned stale.
- A round of alarms looks at every source, clock and certificate, but keeps a sign only if it is not absent, or its depot has an alarm.

`GET /api/v1/alarms` and `/api/v1/nodes` are not paged. With 10,000 depots away, each open page fetches about 2 MB of alarms a second. A search for sensors reads all their labels.

## Why views did not last

In [the run on many machines](where-the-time-goes.md), 2 of 5,000 views lasted 40 s. Three roots with the national fleet and no hubs showed the same on one machine: none of 5,000 lasted, and their 503 said that the reply had been dropped to make room.

A view's frame shared the reader's table of all depots, and was charged for all of it, since a client that stalls would keep it alive. That is over 10 MB, so a dozen frames filled the pool, and each new one ended an older view. The lab's views had only been tried on small fleets.

| Change | Why |
|---|---|
| A narrow frame keeps only its own depots | The cause. Charging it less would have let stalled clients hold gigabytes |
| The pool keeps a running total | Each lease looked at every other, and a view takes three a second |
| The screens of one beat share one barrier | Only 4,096 may wait for a round, and each took four locks |
| A part of under 200 bytes is a stored block | Nearly all of a clinic's events are empty, and an encoder clears 300 kB |
| A view reads only its own part of a window's page | It unpacked the rows of every depot |

All 5,000 then lasted beside 200 screens, at a load of 190 on 32 cores. These were not timed apart. Each root used 21 to 25 core-seconds in 41 s, of which the 200 screens alone would take 10 to 15. So an event of a view costs about 0.25 ms.
The floor is no work for a depot that has not changed. We left that, since a row also changes with the time, with holds and with its hub's allowances, and a missed change would be a wrong answer.

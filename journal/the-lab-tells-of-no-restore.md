# The lab tells its checker of no restore, and waits for nothing that its own faults hold up

**Status.** It stands.

**Problem.** [Two harsh runs](bugs/checker-cut-a-depots-truth.md#the-88-readings-of-d0168-are-not-explained) were never judged. The injector takes its steps one after another, so when a step waited for something
that a wrong clock held up, the step that would have put the clock right waited too. And the checker still let answers go back at a restore, which a whole vault forbids.

## The two waits

| The lab said | It waited for | Now |
|---|---|---|
| "no root takes a change of the queries" | A lock that put each edit clearly before a restore or after it | The lock is gone. An edit outlasts a restore as it does a power cut, so their order does not matter |
| "d0097 takes no readings" | The depot's feeder, which held its record until a batch was acknowledged | The feeder lets go after each 503. A depot that is refusing logs nothing, so it is still known what its disk has |

A third had yet to be met: the proof that the vault was loaded had 60 s, though roots whose clocks disagree rightly wait for longer. It now has until the run's end, and the checker judges the time.

| Option | Why not |
|---|---|
| Wait longer | The wait holds up the very step that ends it |
| Plan no such fault during a wrong year | Those are the runs that we want. A wrong clock of an hour, or a lost link, does the same |
| Put the fault off, or pass it over | The first breaks the rests between a node's faults. The second tests less, in silence |

If a kill leaves a batch in doubt and the depot then refuses, its disk may have one batch that the record has not. That batch is unacknowledged, and is sent again.

## Restores

`Event::Restored` and all that it excused are deleted: answers that go back, queries that roll forward, excursions that vanish and notes that are lost. The lab had no restore without a vault, until [`--no-vault`](epochs.md#in-the-lab).
Roots must answer within 30 s of having a majority, most of their clocks right and over half of the hubs. The old rule for any outage gave them 40 s, and still holds. In `rehearse` a restore is a restart of every root.

## The run

`bench chaos --variant harsh --workload hard --hubs 3 --seconds 300 --seed 7101`, which had ended at d0097, was judged. It had a debug build, and a load of 130 to 230 on 32 cores, so its times mean little.

It had no violation of counts, bounds, resets, coverage or the archive, in 2,788,797 readings and 350,126 rows. The restore came while all three roots' clocks were wrong, and nothing went back.
Some hub was throttled for 96% of the time, which explains most of what it did find:

| Found | Traced to |
|---|---|
| d0067 was stale for 399 s, and d0034 did not trim | Both began with an upload of history. d0067 was covered no further until 389 s, 89 s after the last fault |
| No alarm named d0004's clock, or d0093's copy | The first was stale for most of its two minutes, and the second throughout. That the limit held back what raises the alarms is a guess |
| 12 depots' lists differed from the roots' | The first had a note that the roots lacked 200 s after it was written. Its disk showed it as taken when the run ended, so it was late and not lost. At least four others still had notes to send. Notes have since been given a pace of their own |
| Three answers' `time` was off, the first by 654 ms | All roots had just rebooted, one with a clock 1.5 s slow. Clocks within 2 s agree, so we guess that its time was taken. The checker excuses only a majority of wrong clocks, and was left so |

The other run, of the standard workload with `--seconds 240`, was judged too. Its restore came while two roots' clocks were wrong. It had no violation of counts, bounds, excursions, resets or the archive, in 2,558,843 readings.

| Found | Traced to |
|---|---|
| d0075 was stale for 281 s, and a row lacked it for 2 s more | Its upload of history, under a throttle that lasted 280 s. Both are known |
| d0055 did not trim | Not traced. Its history had counted by 59 s, and the archive was then taken away |

So both runs still fail, for lateness. Six depots' uploads of history weigh far more on the limit of 3 hubs than on that of 40.

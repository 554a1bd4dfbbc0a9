# Fetching a log back

**Status.** It stands. [Bugs since](bugs/by-decision.md#fetching).

**The problem.** A depot whose disk does not fit the cursor must get what counted. Its name may stand for several logs. One log may be spread over its home, a fallback, their watchers and the archive,
and none of them need hold all of it. The link may carry 2 kB/s, and the hub may die meanwhile.

## Backward from a mark

| Option | Why, or why not |
|---|---|
| Forward by log time, as [I had planned](records.md#what-the-formats-hold-ready) | To give the first record, a holder must trace to it from the cursor. After one failover no single hub can |
| First gather the log's list of boots from all holders, and then go forward | Two protocols, and the list is itself fetched backward |
| **Backward. Each answer names the mark before it** | Any holder can answer any ask, and nobody keeps an account. An old image stops where it meets its own log |

Only the last was built. It has two prices. A fetch is held in memory until it reaches a place to start from, which is 4 MB for an hour of 40 sensors, and is capped at 8 million records. And the link's model meets each
piece out of order. Pieces of 1 kB cost 2 to 9% more bytes than those of up to 16 kB, asks included.

The same steps serve a depot, a hub that refills its disk, a search for a moved sensor, and a retired depot's last values.

## Who finds the other holders

A hub has links only to the two hubs that it watches and the two that watch it. To pass asks on from hub to hub would let any hub's key read any depot, with no link to show for it.
So a hub asks its neighbours only for what has already crossed that link, and **the depot asks the rest itself**, under its own certificate. It has two idle links anyway. If those fail it dials the hub that it last
came through, which the welcome names, and then its nearest eight.

Holders answer in 16,384 records, and the archive in 131,072. The hub keeps the rest for the depot's next ask, or each kilobyte would cost a read of S3.

## Saved totals

They are blocks on a shelf of their own in the hub's store, so shares, expiry and scrubbing needed no change. A fallback asks for none in its first hour, or each failover would cost every depot its totals.

The archive's sections had a place for totals, which I removed. Totals arrive after their minute has been stored, and to find the newest meant opening indexes. As objects named by their id, one listing finds them.
Hourly, that would be 1.1 million more writes a month for 1,500 depots, so the archive gets one in six.

## What a rebuild costs

`cases/fetching.rs` in the simulator: 40 sensors at 1 Hz whose values step now and then, 58 minutes after their totals, and about 170 ms for a round trip. From the start of the process until the depot is current, in one run each:

| Times jitter by | Wide link | Bytes | 16 kbit/s | Bytes |
|---|---|---|---|---|
| Nothing | 3.2 s | 10,379 | 8.7 s | 10,599 |
| ±5 ms | 3.6 s | 86,595 | 62 s | 93,665 |
| ±200 ms | 5.4 s | 180,248 | 131 s | 195,993 |

The slow link's limit for the last is 98 s, so it is three quarters used. The rest is the round trip between pieces. Two asks in flight would win most of that, and were not tried. A depot of 20,000 sensors was not measured.

## Stranded tails

I first meant the hub to work out what is off the log. But a fallback holds a few minutes from last Tuesday, and cannot trace to them. Only the depot knows its log. So hubs list where each log that they hold ends, and the depot follows any that is not its own.
The archive holds only what once counted, so it is asked only after a rebase or a restore.

Behind a hole, the depot's own past would pass for a stray, and a week of it would turn pending. So I dropped any piece that touched a hole. Seed 441 showed that this loses the commonest tail, which begins just where the hole ends.
Now only what lies in the hole is left out.

## The archive

The log at each cursor extends that at the last, so the copy is just what counts. Depots' own pieces, the legend's doubts and a hub's memory of the former disk are gone. A depot is still asked for what the copy lacks, since promise 8 must hold when a hub's disk is full.

Three things went with the old code that were still needed, and tests found each:

| Lost | Now |
|---|---|
| The time in which a lost disk may have gone on logging. `report` showed it as complete | A reset says when it was noticed. The archive keeps that stretch apart, so that a log which starts afresh under new roots cannot vouch for it |
| The fleet's versions before a break, which clears the facts that the legend is made of. Seeds 345 and 582 | They are read from the piece's own records |
| Storing a lost stretch when a disk that has it turns up | The cursor names the last such stretch, and each new process or hub looks for it again |

A hub may hold such a stretch and lack the way back to it, if what lies between is only in the archive. So it traces through all holders before it calls anything lost.

## A false cursor

The simulator's thieves found two ways in which one false cursor outlasted the key. A mark of no records that names a boot is in no log, so the depot rebased every millisecond, and each time left a branch on its disk. Such a mark is now refused,
and one welcome causes twelve rebases at most, whatever the reason. And a made-up count at a break left no log time for its hole, so the depot could never open. The hole now takes the last one.

## Not done

- Any hub's key may watch any hub, and is then sent its readings. The root could keep who watches whom, and limit that.
- A tail at a hub that the depot never links to again, and that is no neighbour of one that it does, is never offered.
- A process that restarts between a rebase and its first ask does not look for strays in the archive.
- A hub refills only the logs of depots that report to it.

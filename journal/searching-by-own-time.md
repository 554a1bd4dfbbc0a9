# Finding a reading by its own time

**Status.** It stands.

**Problem.** Intake must tell a duplicate from a conflict, and find both neighbours of a [late reading](late-readings.md). The old search rested on each sensor's times rising along the log, so checkpoints named the one segment
that could hold a reading. A late one can be in any later segment. Decoding a segment takes about 20 ms, and a month has some 1,000.

## The index

These were weighed by arithmetic. Only the last was built.

| Option | Cost |
|---|---|
| A second copy, sorted by sensor and time | It could answer in a millisecond. But it doubles the disk, needs merging, and must follow every rebase, fill and repair |
| Each sensor's span of times, for each segment | 320 KB a segment at 20,000 sensors, all of it in memory for a search over days |
| One span for each segment | One sensor whose clock is a day slow makes every span a day wide: 35 segments a search |
| **Up to 16 spans of time and 64 of sensors, in the packed head** | About 200 bytes a segment. It cannot go stale, since it is written with what it describes |

The spans leave out the widest stretches between readings, so a logger's upload or a wrong clock gets its own. Segments of 0.3.0 had no late readings, so their summaries come from two checkpoints, and nothing is converted.

## The cache

Whole decoded segments serve a gateway that sends everything again. One sensor's readings out of each serve a logger's memory, which crosses hundreds. Both are bounded, and are dropped when searches stop, so a depot whose readings come in order pays nothing.

The cache cannot hold a month, so intake's searches are also done ahead on another thread, in order of time, and only the answers are kept. They are about finished segments, which never change, so appends do not outdate them.

## Results

[The format](../docs/formats/log.md#searching-by-own-time) has the figures. The worst gap between a small and a large log was half an hour that is sent again: 108 ms in a log of two hours, and 679 ms in one of a month, because each search went through the summaries of all later segments
before it looked in any. It now looks at once in a segment that spans the time, and a duplicate ends the search: 76 ms.

**A limit.** If history for all sensors is shuffled over more segments than the cache holds, about a million readings, every one of them spans every time, and each is decoded again for each sensor whose own readings have left the cache. Only a sorted copy would cure that. One is now kept [for a few sensors](late-readings.md#a-shuffled-month-at-one-a-second).

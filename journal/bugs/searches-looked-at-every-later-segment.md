# Each search of an old reading looked at every later segment

**Found by** an outside test of the system's limits.

**How it showed.** A recheck of one sensor's month took 50 s of processor time, in a log of 1,300 segments. The depot was stale meanwhile.

**Cause.** Any later segment may hold a late reading that is nearer, so a search read each one's summary.

**Fix.** Segments are passed over in blocks whose lengths are powers of two. A block has a few spans of own times, and is halved only if it could hold something nearer.
The oldest time from each segment on would have been simpler, but one upload of old readings makes that useless for all the segments before it.

A reading then still waited 7 s, since a step counted a recheck's searches and not the other sensors' readings that it decodes. It now counts those, and the wait was 4 s, in a build for development. One day of a depot is still read in one step.

**Cost.** About 70 bytes for each segment. [The counts](../the-work-of-one-step.md).

**Test.** `a_search_of_an_old_reading_passes_over_later_segments_in_blocks`.

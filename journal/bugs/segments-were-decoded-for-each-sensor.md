# Every segment was decoded again for each sensor

**Found by** reading, while the same cause was being fixed for [defrosts](defrosts-hung-a-large-depot.md).

**How it showed.** Late readings have their runs read one sensor after another. Once those runs lay in over a million readings, 400 sensors cost 400 decodings of each segment.

**Cause.** The cache drops its oldest whole segment first, so a walk that is longer than the cache always misses.

**Fix.** A segment that is decoded again for another sensor leaves the next sensors' readings behind, as many as its share of two million. Those are kept apart from the excerpts that were asked for: in one cache, an upload for two sensors would have had its own
pushed out by guesses. Reading the runs side by side, as for defrosts, would have turned restatement inside out.

It is one pass for each two million readings, and so still the square, but 50 to 500 times further off.

**Cost.** Up to 50 MB, only while that goes on. [The counts](../the-work-of-one-step.md).

**Test.** `searches_of_one_sensor_after_another_do_not_each_decode_every_segment`.

# A depot that had left a hub which turned out to be well was not placed again

**How it showed.** Seeds 280 and 1860, in which a depot was stale with no fault at all, but for 4% of packets lost on slow links. It came in with [busy hubs](../busy-hubs.md).

**Cause.** A lost probe has a hub declared down, and its depots are placed elsewhere. It then speaks, and the root withdraws those places, but the depots have already followed their welcomes.
Their old hub's last report has moved their cursors, so the new hub's adoption is refused, and it asks for them again. The root took that for the needless answer to a call, from a depot that was served at home.
So it waited until they were overdue, a beat or two later, and a whole move came after that.

A refused adoption did mark its depots as having left. But the mark is the flag for being overdue, and the old hub's next word cleared that, since they were not late yet.

**Fix.** An invited request from a hub where the depot has just been placed is itself proof that the depot has left. The mark is set again with that request, in the command that places it.

| Option | Why not |
|---|---|
| Honour every invited request, as 0.5.0 did | Those are the needless moves that fed an overload |
| Honour it wherever the depot has ever been placed | A place that was withdrawn in time would count too |
| A field that says which hub it has left for | Its link there is marked as tried already |

A depot and its copy that take turns over links of 450 to 600 ms meet this often, so we counted the late runs of that case, under 24 timings for each of four latencies.

| | Late, of 96 |
|---|---|
| Before | 16 |
| The request counts if the depot's move to that hub is still under way | 7 |
| And one that is asking is placed before its own hub can call it back | 6 |
| **The request counts if its link there has been tried** | 5 |
| And the same placing first | 6 |

The first form missed a depot whose move had been cancelled by its copy's request elsewhere. An existing case failed for that, and we first mended what followed from it: the call and the place then crossed, and the depot
went back and forth. With the cause mended, that second change gained nothing, and was not kept.

**Test.** The kept plans `a-depot-with-a-path-is-stale-298` and `-1860`. Each failed under one timing of 24.
The old hub must speak in the round trip between the refusal and the request, and two sweeps of pauses and slow links never met that.

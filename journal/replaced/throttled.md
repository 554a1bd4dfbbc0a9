# Deciding which hubs to name as `throttled`

> **Replaced.** Last present at 523ac1b. `throttled` is now exactly the hubs that the root is refusing credit, so nobody
> has to work out which hub is to blame.

**Problem.** Promise 6 (progress) lets a depot be stale only if its hub is named as `throttled`. But a hub with no
budget could not afford to say so. And a depot is shown under the last hub that reported it, though it may be waiting at
another.

**Choice.** A hub said that it was throttled once something had really waited half a second. It did so in a short
message that could overdraw its budget and pass between the pieces of a long one. The root also named the last hub of
any depot that was waiting at a throttled hub.

**What decided it.** With those short messages, no hub was named in three runs of `bench calm --hubs 40` or four of
`thrash`. Before, some hub was named for about 20 s in every calm run. Under `chaos`, the time for which the label
waived promise 6 fell from 53% to 11%, together with [changes to the pool](pool.md#where-the-unused-third-was).

## What we tried, in order

1. **The hub said so in an ordinary message.** After all roots restarted, the two largest hubs asked for their depots'
   configurations with no budget left, and the news that they were throttled queued behind that request for 37 s.
2. **The hub said so before anything that might have to wait,** by a high guess at its size. Hubs were then named in
   every calm run, probably at the start.
3. **Long messages went in pieces, with short ones between them.** The guess went, and so did 15 s for which the label
   had lingered. A hub took the label back after a beat with no wait. Our first version did that in a message that
   overtook the late report itself, so depots were stale for an instant with no hub named. The root's own 20 s of naming
   hid this until we narrowed it, and the simulation then failed 7 seeds in 2,000.
4. **The root named fewer hubs by itself.** Hubs called themselves throttled for 28% of the time, yet 53% was waived.
   The root had named a hub for 20 s more if any depot under it was stale, and many hubs have one that is offline. It
   came to require a depot that had tried another hub, or a hub that never said it had caught up.
5. **A hub that could not afford to look up its guests sent their names as a 113-bit set.** An offline depot that only
   shared a bit got a healthy hub named for 20 s too.

We had hoped to stop naming a stale depot's last hub for the sake of the hub at which it waited. But a depot could be
stale for a throttled hub's sake at the moment when it moved, and only the label kept promise 6 then.

## The lesson

The label was inferred from many signs, and [seed after seed](../runs/stale-seeds.md) found a moment at which it was
dropped too soon. Most of those fixes named hubs more widely, and every wider naming excused more of the promise.

# Restored roots do not await a hub that is newer than all that they have heard

**Found by** seed 817332.

**Cause.** The only hub is down when a second is added, so only the new one holds that change. The restored roots have no `history` of their own. They hear the old hub, know of no other, and turn the new one away.

**Fix to try.** Take signed blocks from a hub that the catalog lacks. The roots would still count readings until it had dialled, since nothing tells them to wait. None was built.

**Test.** The kept plan of that seed.

## Fixed in 0.6

An epoch waits for no hub, but promises to name one that has more. A hub with a good certificate that is not in the fleet, or is retired from it, is now asked for the end of its history before it is turned away.
If the roots lack that, it sends its last block and the entries that revoke something, in one message. From there it is as any hub that has more: it proves an epoch, bars changes, and is named until it is given up.

| Option | Why not |
|---|---|
| Give it a link, and read it as the others are read | Credit, meters and cohorts all go by a hub's id, which it has none of |
| Name any hub that dials and is not in the fleet | A retired hub is meant to run on, and could then stop every change with no proof |
| Send the proof at each dial | A retired hub dials every 20 s, with no credit. So it first says only how its history ends, and each end is proved once |
| Read all that follows the backup, a part at each dial | A day of notes would take 20 minutes. The hub can pick out the revocations, since each block is signed by itself |

The proof is at most 64 kB, so beyond about a hundred revocations that no other node has, the oldest are not made again until the roots are restored with that history.

**Tests.** `a_hub_that_only_a_lost_change_added_is_named_until_the_roots_have_its_history` and its two neighbours. At rest, every simulated world now demands that a hub with more is named, and no restore is skipped because a node has joined.

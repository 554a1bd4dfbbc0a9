# `copied_to` covered records that a hub lacked

**Found by** the simulator, in four seeds of 0.4.0. Their traces show three causes.

| Seeds | Cause | Fix |
|---|---|---|
| 800560 | A watcher whose disk had failed waited for the watched hub's next push to learn that it worked again. That hub's depot never logged again | It tries again after 20 s |
| 930327 | A watcher asked for older records while its hub lacked the start of the present boot, so neither could trace the log to them. Nothing had it look again | A hub that is sent the start of a boot has its watchers check |
| 807529, 809623 | A clone had to break, and `copied_to` passed over the hole, as documented. But the source showed no `hole`, and nobody sought it, since it was older than the retention | The hole before a break is shown and sought for a week, whatever the retention |

The first was at first mended by taking any write of the watcher's own as that sign. Its new case passed, but the plan still failed: nobody wrote there at all.

For the second, the watcher could have looked again itself at any old start of a boot. But an answer to its own ask can begin with one, so that could loop.

**Cost.** A message to each watcher for such a boot. A depot with a short retention shows its `hole` for longer.

**Tests.** The last three of the simulator's `last_reports.rs`, and the four plans. Without the fixes, those fail in 52 of 64 timings.

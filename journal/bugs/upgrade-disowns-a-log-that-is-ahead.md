# An upgrade disowns the copies of a log that is over a day ahead

**Found by** an outside test of the operator's tools. It came with [signed copies](../signed-copies.md).

**How it showed.** Under 0.4.0 a depot started once with no uplink and a clock three days fast. After the upgrade `archive verify` called its archive forged.
It then lost its disk, refused the hubs' copies and stayed stale. With a clock one hour fast, all was well.

**Cause.** Copies need no signature up to the roots' time at the upgrade, plus a day. That is compared with log times, which can be further ahead.

**Fix, in part.** The roots record how far each log was ahead at the upgrade, and the archive's readers go by that. It costs a name and a time for each such depot, once.

**What is left.** Warrants still carry the one time of the whole network, so [the depot still refuses its copies](../../docs/known-issues/stuck-or-late/an-upgrade-disowns-the-copies-of-a-log-that-is-over-a-day-ahead.md).
Each could carry its depot's own time. But a hub keeps only the last warrant's, for all depots, and would have to keep one for each. That has not been tried.

**Test.** `known_issue_an_upgrade_disowns_the_copies_of_a_log_that_is_ahead` is expected to fail. The readers' part has no test.

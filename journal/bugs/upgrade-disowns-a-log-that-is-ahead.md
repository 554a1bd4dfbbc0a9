# An upgrade disowns the copies of a log that is over a day ahead

**Found by** an outside test of the operator's tools. It came with [signed copies](../signed-copies.md).

**How it showed.** Under 0.4.0 a depot started once with no uplink and a clock three days fast. After the upgrade `archive verify` called its archive forged.
It then lost its disk, refused the hubs' copies and stayed stale. With a clock one hour fast, all was well.

**Cause.** Copies need no signature up to the roots' time at the upgrade, plus a day. That is compared with log times, which can be further ahead.

**Fix.** The roots record how far each log was ahead at the upgrade, if by over ten minutes. The archive's readers go by that, and so do depots and hubs, since every warrant carries the list.
A depot's own time would not do: a hub also checks copies of depots for which it sees no warrant.

**Cost.** A name and a time for each such depot, once for each link.

**Test.** `an_upgrade_believes_the_copies_of_a_log_that_is_ahead` checks the warrant. What hubs, depots and readers make of it has no test.

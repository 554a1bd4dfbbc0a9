# A refused copy was let in after its depot had been reset with the same disk

**How it showed.** The simulator found it, with seeds 99304567, 99306514, 99311006, 99306132 and 99313416. In each, the roots were restored to a time that a depot had trimmed from its log, so it was reset.
A copy of it was being refused. Once the depot had been silent for 10 s, the copy was given its place, and could cause another reset. It should have waited for an hour.

**Cause.** For a day after a reset, the root takes the holder's disk for new, and any other process for what may be the original. But a restore or damage also resets a depot that has kept its disk.
The root's doubt also replaced what the copy knew: that earlier roots had proved it to be one.

**Fix.**

- A process has one disk. So the root goes by the floor at which the holder first had a reading covered, and not by a later one ([`ownership.rs`](../../crates/root/src/state/ownership.rs)).
- Restored roots may never have heard of the holder. So a copy that was refused without doubt remembers that, though restored roots are in doubt, and stays out by itself.

**Tests.** `a_copy_stays_out_after_a_depot_has_been_reset_with_the_disk_that_it_had` and `a_copy_that_was_refused_before_a_restore_stays_out_though_that_resets_its_depot`.

**Cost.** A floor for each depot in the snapshot. A real depot that was wrongly taken for the copy is no longer let off its hour by such a restore.

## What is left

If a new process causes a reset, and a second one turns up within a day, the second is kept out only while the first is heard. No fix is possible. The roots see just the same when a spare has taken over and
the real depot is switched on again, and that must not wait for an hour. `known_issue_a_copy_that_starts_soon_after_a_reset_is_kept_out_only_briefly` shows it.

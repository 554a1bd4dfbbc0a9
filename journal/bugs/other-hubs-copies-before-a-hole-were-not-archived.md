# What other hubs held before a hole was not archived

**Found by** making the simulator's judge exact. It had excused the archive any reading that a depot's disk had lost. At rest it now fails one that the depot, or any hub that the depot can reach, still holds.
Ordinary seeds seldom have a hole, so `--only-holes` was added. Its first 400 seeds had 83 breaks, and seed 9000316 failed.

**Cause.** A depot reported to a fallback whose disk filled, lost its own disk, and went on at its home. A gap is filled only from its end, so the hole there kept out all the rest.
Its home could not read the fallback's copy, and the depot said that the whole gap was gone. That is a minute or two as a rule, or as long as the archive had been down.
If the hole also had the start of a boot, no copy led back past it, and even the hub's own was passed over.

**Fix.** Before it calls a gap gone, the depot fetches whatever is left of it, and passes that on from memory ([`salvage.rs`](../../crates/depot/src/salvage.rs)). It crosses a boot's start by the ends that its log and the roots keep. The first version took only the roots', which a depot is given only after a break, and seed 9000460 showed that.
A log time that borders on a hole is [stored and called lost](last-copied-batch-before-a-hole-was-not-archived.md), as before.

| Option | Why not |
|---|---|
| Let the hub fetch it | A hub may read only its neighbours' copies, so that a stolen key reads no more. It does fetch those |
| Let a log fill the start of a gap | It would also spare the link a second crossing. But both logs would need a new kind of write, and a full disk could not take it |

**Tests.** `what_other_hubs_hold_before_a_hole_is_archived`, and the plans of those seeds.

**Cost.** Those records cross the depot's link twice. A fetch holds only so many, so the oldest part of a gap of millions of records is still called lost.

# An offered reading was logged inside a range that was listed as lost

**Found by** seed 8402632: damage to the end of a log, at a depot that had a branch to offer again.

**Cause.** A reading that cannot keep its log time takes the first free one, and is moved past any range that is listed as lost. That passed over a range which ends ahead of the clock, so that none could carry the log into the future.
But just after a start, an open cut is listed up to the end of the seal's lease, which is up to 1.2 s ahead. Here five pending readings took its first millisecond. Ordinary ones would have counted at a log time that `lost` named.

**Fix.** A range also counts if it ends by the time that the depot has promised to log nothing before. The next new reading goes past that anyway.

**Test.** The kept plan passed under 21 of 24 timings, and now passes under all.

# A break put all pending readings in one batch

**Found by** a reading of the code. It was not seen on real processes.

**Cause.** A break logs again all that is pending, which may be a million readings or more. A frame of the log holds 17 MiB, so the rebase could fail at every try, and leave the depot stale.

**Fix.** A rebase writes its own records 10,000 to a batch, under one log time, in the same one write.

**Cost.** None.

**Test.** `a_break_keeps_many_in_several_batches`.

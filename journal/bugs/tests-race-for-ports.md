# Four tests could lose a port to another

**How it showed.** By reading. It is not known to have failed a run.

**The cause.** Each asked the kernel for a port, let go of it, and used it later. A dozen other networks dial out from the same range meanwhile.

**The fix.** They take ports as `tiertrack up` does, from a guarded block outside that range. No assertion changed, and there is no test of the race itself.

**Cost.** None.

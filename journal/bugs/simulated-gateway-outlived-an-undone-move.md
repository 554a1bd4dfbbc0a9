# The simulator panicked after a restore that undid a move

**Found by** the sweep of 50,000 seeds for release 0.4.0, in seeds 815483 and 828046.

**How it showed.** An index was out of bounds in `sim/gateways.rs`.

**Cause.** The simulator's. A sensor is moved while the only hub is away, and the roots are restored, so the move is undone in the roster too. The new depot's gateway still had a reading under the number that had gone.

**Fix.** A gateway sends only what the roster has a name for.

**Tests.** Both plans, in `sim/plans/fixed`.

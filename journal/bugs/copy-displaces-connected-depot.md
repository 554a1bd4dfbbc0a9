# A copy took the place of a depot that was connected

**How it showed.** A depot was sending a backlog, and a copy of it was switched on for 20 s. The copy was admitted, and of 14,047
acknowledged readings 25 counted. The same happened to a depot with a full disk, and to one whose move waited over a minute for
budget. A copy that ran briefly while the budget was short raised no alarm.

**Cause.** A depot kept its place only by confirming in, which a backlog or a full disk does not do. Its silence was measured by the
root's clock, though a hub that is waiting for credit cannot pass on what it hears. And the alarm needed the root to refuse the copy
twice, 5 s apart.

**Fix** ([`hub/depots/rivals.rs`](../../crates/hub/src/depots/rivals.rs), [`ownership.rs`](../../crates/root/src/state/ownership.rs)).

- A hub says which members it hears though they are not confirming in. That goes ahead of its report, and stands until it is withdrawn.
- Silence counts only up to the last report of the depot's own hub, and of every hub that has had to wait for credit.
- A depot that is on its way to another hub, or is being adopted for the first time, keeps its place too.
- A hub that has two processes under one name challenges both. If both answer it says so, and keeps that word until it has credit. Our first
  version went by messages that merely came late, and named a copy that was a dead process on a link with 15 s of delay.
- A request that had waited for credit kept a dead process's place for 10 s more. It now counts for the 3 s that a move takes.

**Tests.** The four in [`sim/cases/copies.rs`](../../crates/sim/src/cases/copies.rs), all of which failed before.

**Cost.** Four new messages. A backlog costs two packets of about 80 bytes more, and a running copy at most one every 5 s. A depot
that restarts after a power cut waits up to a beat longer, and while a hub is throttled, for that hub's next report. One that restarts
during a move waits 10 s. A hub of release 0.2.0 does not vouch for its members.

**Left.** A copy that starts while the real depot has been out of every hub's reach for 10 s cannot be told from a restore.

# A backlog began again when its hub restarted or its depot moved

**How it showed.** With a hub that restarted once a minute, a backlog of two minutes' budget never arrived.

**Cause.** The root dropped a depot's pieces when it was adopted. And the backlog that the depot made for its next hub ended at another time, so it had another name.

**Fix** ([`staged.rs`](../../crates/root/src/state/staged.rs)). The pieces go with their depot into its new cohort, or are set aside if that has some already. A place and a welcome say
where the backlog ended, and the depot's first report ends just there. The same cursors give the same entries, so the hub makes a backlog of the same name, and carries on.
A backlog that differs in anything has another name, and starts from nothing as before.

**Tests.** `a_backlog_carries_on_when_its_hub_restarts`, `two_backlogs_carry_on_when_their_hub_restarts` and `a_backlog_carries_on_when_its_depot_moves`.

**Cost.** A field in the roots' state, a place and a welcome. The roots may keep three times as many unfinished backlogs.

**What is left.** A hub keeps nothing on disk, so the depot sends the whole backlog to each new hub. That needs no budget, and takes seconds on most links. But a hub
must stay up for as long as the link takes over one batch.

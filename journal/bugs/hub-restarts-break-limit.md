# A hub that kept restarting broke the traffic limit

**How it showed.** A lone hub that was restarted every 1.5 s took ingress to 158% of the limit. A test demanded that breach.

**Cause.** A hub must dial before any root can grant it credit, so it keeps its dials within a token bucket. Each start had a full one.

**Fix.** The hub notes in its data folder what the bucket lacks, before it dials, and the next run carries on from there
([`dial_debt.rs`](../../crates/tiertrack/src/daemon/hub/dial_debt.rs)). The same restarts now reach 80%.

**Tests.** `a_hub_in_a_crash_loop_keeps_to_the_limit`, which replaces the test that demanded the breach, and
`the_next_run_takes_on_the_debt_unless_the_machine_has_booted_since`.

**Cost.** A file of one line, `dials`. A hub whose last handshakes no root has counted, or that restarts while 80% of the limit is in use, may
wait up to 21 s before it dials.

**Left.** A hub that has a new data folder at every start, or cannot write to it, has nowhere to keep the count.

# A hub that kept restarting broke the traffic limit

**How it showed.** A lone hub that was restarted every 1.5 s took ingress to 158% of the limit. A test demanded that breach.

**Cause.** A hub must dial before any root can grant it credit, so it keeps its dials within a token bucket. Each start had a full one.

**Fix.** The hub notes in its data folder what the bucket lacks, before it dials, and the next run carries on from there
([`dial_debt.rs`](../../crates/tiertrack/src/daemon/hub/dial_debt.rs)). The same restarts now reach 80%.

**Tests.** `a_hub_in_a_crash_loop_keeps_to_the_limit`, which replaces the test that demanded the breach, and
`the_next_run_takes_on_the_debt_unless_the_machine_has_booted_since`.

**Cost.** A file of one line, `dials`. A hub whose last handshakes no root has counted, or that restarts while 80% of the limit is in use, may
wait up to 21 s before it dials.

**With a new disk each time** it has nowhere to keep the count. So a hub that finds no file, or cannot write one, waits before its first dial: 6 s if it watches no other hub, and 3 s if
it watches one. In a larger fleet the others' shares make up for it. That delays such a hub's first start, except under `up`, and its return after a lost disk. The test is
`a_hub_in_a_crash_loop_keeps_to_the_limit_though_it_has_a_new_disk_each_time`.

**Left.** That is not enough if a burst has just spent the minute. Only a wait of 21 s would keep within the reserve for dials, and would leave a lone hub's depots stale for nearly all of promise 6's 30 s.

# A restart counts readings that wait for the clock

**Found by** an outside test of the core.

**How it showed.** A depot that was 12 h fast had heard the root, and kept a reading as pending. It restarted with a working uplink, and logged that reading at once. `latest` then showed it for 12 h.

**Cause.** Pending readings are judged again before any link is up, when the only clock is the one that the root had contradicted. A gateway that sent the reading again, or a branch that was offered at the start, lost the doubt in the same way.

**Fix.** `awaits_roots_time` is asked for every reading that is judged, whoever brings it. Until the root's time is heard, one that an earlier process kept for the clock stays pending.

**What would not do.** To hold every such reading until the root is heard silences the siren of a cut-off depot with a slow clock, all of whose readings pass through that wait. So only an earlier process's are held. The record does not say which clock was doubted, but its log time helps. A reading that was not ahead of its log time was doubted by the root, and waits for it. Any other counts, as before. We first held those too while they were their sensors' newest, and four tests of a slow clock that is corrected by a restart failed. A new kind of doubt would be exact, but 0.4.0's records would still need this rule.

**Limit.** A depot that has not heard the root still believes its clock for new readings, as `docs/operations.md` says.

**A clock that had stepped** while the depot ran looked just like a slow one that was put right, so a restart still counted those readings. They are now kept as `Doubt::Step` if the roots had confirmed the log's time, and those wait too. That costs a kind of doubt. If the roots share a slow clock, such a reading waits for the uplink. The test is `a_restart_after_a_clock_step_counts_no_reading_from_the_future`.

**Tests.** In `sim/src/cases/fast_clocks.rs`: `a_restart_counts_no_reading_that_waits_for_the_clock`. `what_a_slow_clock_held_back_counts_in_an_outage_once_its_sensor_has_a_later_reading` guards the other side.

# A depot is stale when its hub and both standbys fail at once

**How it showed.** A review of the tests found it. A test of this had begun to fail when echoes between hubs grew longer, and the simulated network had been changed to keep its earlier random draws.
That is undone. The test had passed by luck: of 208 cases over 13 seeds, about a dozen failed with either set of draws.

**Cause.** In all 13 with the new draws, the hub failed while it held a report that the root lacked, so coverage was over 2 s old already. With no standby to be called through, the depot must notice by itself. If its hub has
just answered, it asks again only after two beats, and waits 2 s more.

**Not fixed.**

| Tried | Of 208 | Why not |
|---|---|---|
| Dial the next hub without waiting for the standbys to answer | 6 | It does not help against a hub that is paused, and each failure of one hub would cost a handshake for every depot |
| A heartbeat in every beat (`--tune pulse=1`) | 0 | It doubles what heartbeats cost, by about 18 B/s, and a depot's uplink is within 3 B/s of its target |

**Tests.** `known_issue_a_depot_is_stale_if_both_standbys_fail_with_its_hub_and_a_report`. Three beside it demand that nobody is stale with one standby left, with no report lost, or with `pulse=1`.
They have five seeds, where the old test had one.

# After a lost disk, hubs refused a depot for weeks

**Found by** the simulator, in seed 8601309.

**How it showed.** The only root had no time, and a depot booted 26 h fast. Its cursor was taken. It then lost its disk, and every hub closed the link at its first report, for as long as its log stayed ahead.

**Cause.** A hub dropped a depot's signed word of its lead while the roots had no time, though they took the cursor. An empty disk signs only for the lead that the roots vouch for, which was none.

**Fix.** A hub passes that word on even then.

**Cost.** One more message for each such depot's link, while the roots have no time.

**Test.** The kept plan `it-never-pays-what-it-owes-8601309.json`, which passes under 24 timings.

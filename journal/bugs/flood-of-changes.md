# A flood of changes broke the traffic limit

**How it showed.** In a simulated fleet of one hub, a rule was changed 66 times a second, and ingress went over the limit.

**Cause.** Each change goes down to the hubs, and a kernel acknowledges packets without asking for credit.

**Fix.** A root spaces changes by the budget ([`vetting.rs`](../../crates/tiertrack/src/daemon/root/vetting.rs)): 50 ms apart at least, a second apart while 65% of the minute is spent, or the last 10 s ran at one and a half times
the limit's rate, and 4 s apart from 80%. Revocations and acknowledgements never wait, and new tokens have a queue of their own.

**Test.** `a_flood_of_changes_keeps_to_the_limit`. It waits as a root does, since the simulation has no API.

**Cost.** A root makes at most twenty changes a second, and far fewer in a network that is near its limit.

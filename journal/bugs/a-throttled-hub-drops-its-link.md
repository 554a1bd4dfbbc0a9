# A hub that waited for credit closed its link every 11 s

**Found by** the simulator, in seed 832828. A report of 10 kB never got through in 20 minutes, since handshakes used the limit.

**Cause.** A hub leaves a root that has spare budget and grants none. It took any bytes as a sign of that, if they came 6 s after the last heartbeat: another message, or the first part of the next heartbeat.

**Fix.** That last heartbeat must have said that there is spare.

**Test.** `a_hub_that_waits_for_credit_leaves_its_root_only_if_that_has_spare`. With the fix, that seed's plan counts every reading. It is still late, and is kept among the open ones for that.

**Cost.** None.

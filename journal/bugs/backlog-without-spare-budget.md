# Under a tight limit a backlog got one small piece a minute

**How it showed.** In seed 77105078, under a limit of 0.6%, a backlog of 10,000 entries had not arrived after 20 minutes.

**Cause.** Routine reports took all the budget, so there was never any to spare. A piece then went once a minute, and an earlier fix had made it small.
Yet those reports were 1.5 s apart, which is far more often than freshness needs.

**Fix.** After a minute with no spare budget, a hub sends a very small piece whenever two more of its reports have gone within 2.7 s of each other. The root
spaces all hubs' reports alike, so the pieces stop before anyone is stale. Where reports are further apart than that, it is still one piece a minute:
promise 6 lets a backlog wait while half the limit is in use, and forbids it to make others stale.

**Tests.** `a_backlog_arrives_under_a_limit_that_routine_reports_alone_fill`.

**Cost.** In a network that has had no spare budget for a minute, a backlog can slow every hub's reports to about 3 s, and hubs are then `throttled`.

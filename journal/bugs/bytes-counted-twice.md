# The roots counted some bytes twice, and throttled hubs with the limit unused

**Found by.** The simulator, once its roots were given their kernel's count of each link's bytes, as the daemon's are.

**How it showed.** In an overload, depots were stale under `throttled` with ingress at 59 to 66% of the limit. The root had counted 4.3 kB for 2.3 kB.

**Cause.** The kernel's count covers a whole read, but went only with the first event of that read. A second message in it, or the first part of a held one, was then added on top.
The next count took that back, but a hub that waits for credit sends nothing. Meanwhile the root took the limit to be in use, and did not let the rations give way.

**Fix.** The count goes with every event of that read.

**Tests.** The three in `cases/overloads.rs`.

**Cost.** None.

## Three excuses of the judges are gone

| Excuse | Now |
|---|---|
| Under a limit below the default, `throttled` waived promise 6 whatever the ingress | Without it, 9 of 300 seeds failed, all at 70 to 75%. The simulated root had to estimate, and counted 12 points too high. With the kernel's counts, one did |
| Any two failures excused any depot for 15 s | None of those 300 seeds needed it |
| One full disk ended the demand for current rows everywhere | It excuses only the rows that its depot has a part in |

A few cases name one of the first two in `Plan::tolerated`. They fail three hubs or more at once, or have a limit of a few handshakes a minute.

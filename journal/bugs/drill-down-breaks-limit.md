# A `view` token could take ingress over the limit, and stop all reports

**How it showed.** Ninety clients that polled a drill-down took the worst minute to 124% of the limit.

**Cause.** Each question went to its hubs at once. The packets that acknowledge it need no credit, so they pushed out reports.

**Fix.** A question waits at its root until there is budget to spare, and after a burst of eight, one goes each 100 ms. One that
never gets its turn names its depots as `unreachable`, as it did when a hub had no room for the answer.

**Tests.** `a_flood_of_drill_downs_stays_within_the_limit_and_makes_nobody_stale`.

**Cost.** None while there is budget to spare. A flood still delays other viewers' drill-downs.

# The lab judged a record that lacked depots' logs

**Found by** half an hour of harsh faults at 40 hubs, which [gave 600,959 violations](../runs/long-harsh-runs-of-0.4.md) that proved nothing.

**Cause.** At the close, one task asked some 260 depots for their whole logs at once, and parsed each as it came. The others' 10 s ran out meanwhile.
Patience was counted from the load's end, so there was no second try. The failure counted as one violation of progress, and the checker went on with the receipts alone.

**Fix.** It reads four at a time, each with patience of its own. A record that still lacks a log is saved, and refused with the depots' names.

**Test.** `a_record_that_lacks_the_log_of_a_wiped_depot_is_refused`.

`scale` had a fault of the same kind: `stale_without_excuse` was only a figure, and one reading of an hour ago excused its depot. It now counts as a violation, and only `throttled` excuses.

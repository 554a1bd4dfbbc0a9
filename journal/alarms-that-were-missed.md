# Three ways in which an alarm was missed, or never ended

**Status.** It stands.

Each had been weighed before, and left as a known issue.

## One limit hid the other

An overdue window below the lower limit, next to one above the upper, was taken for the same trouble going on. The earlier fix compared the *text* of two reasons to see a
change of side, and could not be stretched to windows.

A certain breach of each limit is now a trouble of its own, with its own record of reported windows. So no code compares sides.

| Choice | Why |
|---|---|
| Only where a query has both limits | Labels are an alert's identity. A side on every alert would have paged every standing breach again at the upgrade, and left its old alert for a week |
| A possible breach stays one trouble | A wide interval that touches each limit in turn once paged at every swing |
| A label, and not a new `noticed_at` | Both can be raised in one round, and would then have had the same labels |

Adding or dropping a limit renames the trouble, as a change of `GROUP BY` does, and takes the same path: the old alarm stands until its heirs are well or have alarms. The comparison of reasons is
left for one case, an edit that swaps a query's only limit for the other.

## Readings too late to judge were silent

A mean in a window that is no longer kept cannot be judged. It now raises `too_late`. Asking what else no row ever shows turned up a wider case: a reading that comes after its time has left a
sliding row, which needs only an outage longer than `over`.

- It is one alarm for a query, and not one for a row. A backlog under a query by sensor would raise thousands.
- More such readings widen it, and do not page. Treating them as breaches in windows would page for each batch of a gateway's history.
- A maximum with only an upper limit raises none, nor a minimum with only a lower: there the late readings alone decide.

## An alert from after a backup stayed for a week

The restored roots knew nothing of it. Ending it outright had been rejected, since it may be another network's, or may not have paged.

The plan was a label with the network's id. That would have changed the identity of every standing alert. An annotation shows in most notifications. The alert's link is neither, and Alertmanager
returns it, so it carries the network's founding time and the trouble itself. That also spares a table from labels back to troubles, which each new kind would have had to extend.

The roots then put the alarm back as standing and owed. Nothing new decides when it ends: the judge clears it on current data, and it is resolved once it has paged.
An alert that 0.3.0 sent has no link, and is not taken back.

## A row that swings between its limits

A later find, by seeds 697 and 1249. With a trouble for each limit, each had a wait of its own, so a row that reads `previous` and crossed from one to the other within each minute was never `breached`.
The wait now passes from one limit to the other. Those plans failed under 1 and 4 of 24 timings, and fail under none.

It does not pass from an alarm that stands. A sum of `elapsed` that is too low in an outage leaps above its other limit at the live reading, and that is what the wait is for.

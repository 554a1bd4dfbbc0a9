# Readings that arrive out of order

**Status.** It was never built.

[Late readings](late-readings.md) replaces this design, whose NULLs would miss door openings and seconds out of range.

**Problem.** Each sensor's times must rise. But some loggers, such as Milesight's and Dragino's, resend what they missed
after they have sent newer readings. Those are rejected, so the windows and the record of that sensor keep a hole.

**Choice.** They are still rejected. This entry is a design, and none of it is built or measured. It would accept such a
reading as a *back-fill*, which amends what depends on one reading alone, and leaves alone what depends on their order.

## Why it is not just a looser check

Rising times do three jobs.

1. A resent reading is recognised without searching the log, unless it is no newer than its sensor's last.
2. Log order is time order, so `previous` is the reading before it in the log, and never changes afterwards.
3. Ended windows are only added to. The root's ledger merges entries, and cannot take one back.

The first needs only a search by sensor and time, which the log already does for duplicates. The other two decide the design.

## What a back-fill would do

Suppose that a sensor logged A at 10:00 and C at 10:30, and B at 10:15 comes an hour later.

| What | If B were put in its place | In this design |
|---|---|---|
| Windows that read only `value` | B is one more entry, as any late reading is | The same |
| `latest` | No change, unless C is the last reading and `previous` is read | No change |
| `previous` and `elapsed` | B follows A, and C now follows B. C's window must give back what C added | They are NULL for B. C still follows A |
| `for` | B can break the run that ends at the last reading, or start it earlier | No change |
| Excursions | B can split one in two, start one earlier, or confirm one between A and C | None is changed. One that lies wholly between A and C is added |

**Putting B in its place** gives the answers that punctual readings would have given, and we rejected it for two reasons.
A count or a sum can be corrected by an entry with a negative part, but a maximum cannot. If C was the maximum of
`WHERE previous > 8`, the root would need each depot's own part of every window for 400 days, which is 1,500 times the
ledger. And an excursion that has paged someone, and has been acknowledged, could be split or could vanish, though its id
is promised never to change.

**So a back-fill stands outside the chain.** `sum(elapsed)` then still adds up to the time that passed, because C's
interval already includes B's. The cost is that a count of door openings, `value = 1 AND previous = 0`, misses those that
only back-fills show. The column `backfilled` would let a query count them, or leave them out.

**Excursions need more**, since a freezer that thawed while its radio was down is the case that matters. A logger resends
a hole in order. So the back-fills of one hole form a chain of their own, which starts after A, and the depot would look
for runs in that chain as it does in the main one. A run that touches neither end of the hole is a new excursion, with an
id from its first reading. One that touches an excursion at either end widens only that one's `min` and `max`. A run that
straddles an end, and is too short on both sides, is missed.

## What it would take

- **The log** marks a back-fill with one bit. It does not move the sensor's last reading, and each checkpoint also keeps the
  sensor's last back-fill. So values at a cursor remain a function of the log, and a back-fill counts exactly once.
- **Intake** accepts one only if it is newer than the sensor's last back-fill, which keeps both chains rising. It must also
  be newer than the floor of a lost disk, and in no stretch that was trimmed or damaged. There the depot cannot tell
  whether it has been counted.
- **Labels** are those of the fleet version that it is logged under, as for any reading.
- **It is chosen for each sensor**, in `sensors.csv`. For most sensors an old time means a clock that was set back, and
  rejecting that is what tells someone.

Until then, a gateway can hold a sensor's new readings until it has sent the old ones. Late readings that are in order
count in full.

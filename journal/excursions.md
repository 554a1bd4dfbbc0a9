# Excursions travel as events between cursors

**Status.** It stands, as amended by [the true runs](true-runs.md). [Bugs since](bugs/by-decision.md#excursions).

Since 0.6.0, late readings [correct excursions](true-runs.md), and no longer only widen them.

**Problem.** Alarms were raised on rows, and failed the people that they were for. The page said "it was 1, with an alarm
above 0", with no fridge and no temperature. A second fridge in the same depot paged nobody, since the row was already
breached. A freezer that thawed and froze again while its uplink was down raised nothing, since a row over `latest` has no
past.

**Choice.** Depots find each sensor's runs in their logs, and report *events*: a run is confirmed, continues, or ends. The
events between two cursors follow from the log, as ledger entries do, so the same machinery delivers them exactly once. The
root keeps each open excursion's start and extremes, and the depot keeps only what the end of its log can rebuild.

**What decided it.** A run can last for months, and a depot must be able to restart at any cursor. With the start kept at
the root, a restart reads back no further than the rule's `for`, or 30 s.

Traffic is the other test. These are from `traffic` and `bench`, with the ten generated rules:

| Workload | The root's share | In the worst 60 s |
|---|---|---|
| Calm, 8 hubs, 10 minutes after a warm-up longer than any `for`; no rules | 0.289% | 0.658% |
| The same, with rules | 0.289% | 0.665% |
| `thrash --variant chatter`, 3 hubs, 369 excursions | 0.37% once steady | 0.77% |
| `thrash --variant thaw`, 3 hubs, 1,627 excursions | | 0.89% |

## What a depot must know at a cursor

These options were weighed by argument, and only the last was built.

| Option | Rebuilding the state | Traffic while a unit is warming |
|---|---|---|
| The whole run, as a function of the log | reads back to its start: 100 million readings for a month at a depot of 40 sensors, if they have not been trimmed | none until it ends, so nobody sees how bad it is |
| The root has exact extremes at every cursor | reads back `for` | an event for each unit in each beat: 5,000 a second for 10,000 units |
| The root sends its open excursions in each welcome | reads back `for` | as the next, but every sync and every hub holds the list too |
| The root has the extremes up to each multiple of 30 s of log time | reads back `for`, or to that multiple | an event for each unit that has got worse, every 30 s |

The multiples are of log time, and not "every fifteenth report". A depot that rewinds takes one long step where it once took
several, and would otherwise believe that it had sent extremes which it never did.

## Who cuts a run

The root does, because a depot that has lost its disk cannot. A rule that is changed or deleted stays in layouts, with the
time that it ended, until every depot is covered past that time. Dropping it at once would be simpler, and would lose the
excursions of any depot that was offline. Each event carries its log time, so the root can ignore what a depot found after
the end but before it heard of it.

## When a new rule begins

`since` used to be the time of the request. Depots were covered past it for up to 3 s before they had the rule, and
[an outside client](runs/outside-client.md) saw an excursion missing from one answer. The simulation had excused that.

| Option | Why not, or why |
|---|---|
| Show less coverage meanwhile | Rows already include those readings, and none may be ahead of its source. |
| Refuse to list excursions meanwhile | A depot that went offline just then would keep the list from everyone. |
| Void each report that passes `since` without the rule | Every change of rule would cost every hub a report and a sync. |
| **The same, with `since` 1.5 s ahead** | Chosen. Only a hub that is slow or away has a report voided. |

The reply waits for `since`, so whatever is logged after it is covered. At first a voided report also recalled the hub's depots, as for a
query. On a slow link that left them stale (seed 614). Now the hub is only synced, and waits for them to report under the rule. They are
recalled only if one of them has gone away meanwhile.

## Paging

An alert whose excursion is already over cannot be sent as resolved, since Alertmanager would tell nobody. It fires for a
minute instead. Which alerts have been delivered is in the replicated state. Keeping that in the leader's memory would lose
a page whenever an Alertmanager's outage and an election overlapped, which one test now stages.

Other alarms are sent once a second, which would have used a quarter of the 4 s that an alert may take. Excursions have a
loop of their own that looks ten times a second, and needs no read barrier for a new excursion, since that is a committed
fact. Repeats do pass a barrier, because a deposed leader's repeat could raise again what its successor had resolved.

## Planted bugs

| Bug | A seed that catches it | As |
|---|---|---|
| events-need-entries | 0 | an excursion is missing |
| no-rule-backfill | 6 | an excursion is missing |
| extremes-since-checkpoint-lost | 599 | an excursion's extremes are wrong |
| events-of-half-a-step | 616 | an excursion is left open |

## Wrong guesses

- A sensor's chart drew the middle of each step's least and greatest reading. In the first screenshot, a unit that had
  jumped from 4 °C to 11.4 °C was drawn at 7.7 °C, below its limit of 8. The line now follows the worse end.
- A note being typed would vanish when its excursion ended and moved to another list. The lists now hold still while a note
  is open, and only the counts move.
- A depot's step may be made of two advances of its evaluator, and the second one's events were dropped. Only an outage of
  over an hour reaches that. The simulation found it in eight seeds of 3,000, and it is now a planted bug.

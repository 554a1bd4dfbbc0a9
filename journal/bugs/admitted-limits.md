# What became of the limits that release 0.2.0 admitted to

Its documents, journal and comments described 73 ways to lose data, give a wrong answer, stay stuck or be harmed by a thief. Writing one down does not fix it.
So each is now fixed, shown not to be a bug, or *listed* among the README's [known issues](../../docs/known-issues/README.md).

## Lost readings

| What was admitted | Now |
|---|---|
| An old copy of a depot whose log had run ahead lost its new readings | [Fixed](../replaced/one-floor-for-a-depot.md). A reading within 1.5 s of its sensor's last covered one is listed |
| A copy took the place of a depot that was out of reach, whose readings then never counted | [Fixed](../replaced/displaced-depot.md). So is [a copy that is sent readings](readings-between-a-copys.md), for its first 20,000 |
| A copy got in while the budget was short, or after an hour | [Fixed](copy-displaces-connected-depot.md) for a depot that is connected. One that is unheard for an hour still gives way, and loses nothing by it |
| A depot that was retired and brought back lost its older uncovered readings | [Fixed](../replaced/one-floor-for-a-depot.md) |
| A reset for damage dropped undamaged readings | [Fixed](../replaced/one-floor-for-a-depot.md) |
| So did a restore of the roots from before a trim | [Fixed](../replaced/one-floor-for-a-depot.md) |
| Damage at the log's end was cut off and not listed | [Fixed](damage-at-the-end-unlisted.md). So is [a log that is shortened with its mirror](damage-shortened-log.md) |
| A failed sync, a failed undo and a full disk left a batch that was not durable | [Fixed](full-disk-leftovers.md) |
| Restored roots forgot added, relabelled and moved sensors | [Fixed](../replaced/restore-relabels.md). So is [a note without labels](../replaced/note-without-labels.md) |
| Counted readings on a disk were never archived after a copy, a return, a retirement or damage | Fixed, [for resets](../replaced/displaced-depot.md) and [for retirements](retirement-strands-unarchived.md). So is [a retirement with a restore](retirement-and-restore.md) |
| A root's data and its `witness` are put back together | [Fixed](root-lost-writes.md) for a copy. A rollback in place is listed |
| A lone root loses power, and its last write is damaged | [Fixed](root-lost-writes.md) |
| A file system that reports a full disk only at `fsync` | [Fixed](root-lost-writes.md) for roots, against a model of such a file system |
| A restore dropped acknowledgements, and undid revocations | Revocations are [fixed](restore-revives-revoked.md). The rest is no bug: a restore is asked for when the roots' disks, which alone had those acknowledgements, are gone |
| A full MQTT spool blocks the broker, and an old topic's messages are rejected | Fixed, [for the spool](../replaced/mqtt-spool-damage.md) and [for topics](intake-forgot-at-a-restart.md) |

## Wrong answers

| What was admitted | Now |
|---|---|
| Damage to the last covered minute reset a depot | [Fixed](damage-to-recent-readings.md) unless [the same bytes of the mirror](damage-to-both-copies.md) are destroyed too, which is listed |
| A window said `no_readings` after a lost disk | [Fixed](rows-misstated-their-sources.md) |
| After damage, an excursion had a later start, or was missing | The same mirrors fix it for one damaged file. The rest is listed |
| Restored roots forgot `reset_at` | [Fixed](../replaced/restore-forgets-reset.md). So is [a restore before an old copy has connected](../replaced/restore-hides-a-lost-disk.md), unless its hub loses its disk too |
| Restoring an older backup and then a newer one merged excursions | [Fixed](../replaced/restore-relabels.md) |
| A query's `since` was an hour late after a root's clock stepped | [Fixed](../replaced/one-roots-wrong-clock.md) |
| A query added after a relabel misses what an old copy logs | [Fixed](../replaced/old-copy-logs-under-old-labels.md) |
| A new rule's excursions were late at a depot whose log was ahead | [Fixed](../replaced/rule-begins-in-covered-time.md) |
| A rule ends while a depot is out of the fleet, or 1,000 end while it is away | [Fixed](ended-rule-forgotten.md) |
| A root goes wrong in memory | Listed. [No fix is safe](root-lost-writes.md#what-no-fix-can-do) |
| A clock that is up to 25 hours out at boot is believed | Misdated readings are [fixed](depot-clock-refuses-readings.md). So are [windows that settled early](log-ahead-ends-windows-early.md) |
| A slow sensor is not silent while a log that is ahead is off | [No bug](log-ahead-ends-windows-early.md#a-slow-sensor): silence is promised by `logged_at` |
| `stale` shows before 6 s on a slow link | Listed |
| `throttled` names hubs that are not being slowed | [Fixed](throttled-below-three-quarters.md), as far as the root can know |
| False alarms: `copied` after two restarts, and `readings_lost` after a restore | The first is listed, and the second [fixed](../replaced/restore-hides-a-lost-disk.md) |
| No alarm for some copies, and for an outage of the archive | Fixed, [for copies](copy-displaces-connected-depot.md) and [for the archive](alarms-cleared-or-never-came.md). The run that missed the latter kept no trace, so its cause is inferred |
| A reading without a time counts again if it is sent again | [Fixed](mqtt-untimed-message-repeated.md) for a broker's repeats. A sender's own are listed |
| An alert was dropped after a day without Alertmanager | [Fixed](late-alerts-paged-nobody.md) |
| Windows from 0.1.0 export a true zero as empty | Listed. [No fix is possible](archive-left-open.md) |
| The page hid a link that was slow from the start | [Fixed](page-not-live.md) |

A million seeds once had 17 wrong rows, and those seeds were not kept. Eight fit a bug with moved sensors that was then fixed, and three a mistake of the judge.
Six, in which an interval missed the truth, have been neither met again nor explained.

## Stuck, stale, or over the limit

| What was admitted | Now |
|---|---|
| Long runs failed: depots were stale for another's backlog, and for 200 s after a lost disk | The causes that were found are fixed, [for backlogs](history-stales-others.md) and [for lost disks](lost-disk-waits-for-neighbours.md). [BENCHMARKS.md](../../BENCHMARKS.md) has the latest runs |
| A burst of recoveries stops all reports | [Fixed](throttled-below-three-quarters.md) unless half the hubs are cut off or the limit is set low, which is listed |
| Overload feeds itself on starved machines | Listed |
| Twenty times Coldway | Listed |
| A depot that needs a reset waits for its hub's other depots | Fixed, [where the hub has its memory](lost-disk-waits-for-neighbours.md) and [where it has not](../replaced/reset-waits-for-absent-depots.md) |
| A depot in no cohort was never called away from a hub that the root could not hear | [Fixed](stale-seeds.md) |
| Two failures in a row leave a depot stale | Listed. [There is no time to do better](stale-in-a-double-fault.md) |
| A depot whose standby hubs have failed is slow to look further, and one was sent home to a slow hub | Fixed, [the first](stale-in-a-double-fault.md) and [the second](stale-seeds.md) |
| Depots were stale after a root restarted an hour ahead | [Fixed](../replaced/one-roots-wrong-clock.md) |
| A silent hub keeps its depots while commits are slow | Listed |
| A restarted depot waits while the budget is short | [Shortened](copy-displaces-connected-depot.md), and listed with the burst of recoveries |
| A hub whose handshakes break waits 20 s | Listed with the same |
| Over forty fallbacks | [Fixed](stale-in-a-double-fault.md) |
| A backlog is slow with no spare budget, and its depot was stale in the last step | The last step is [fixed](stale-at-the-end-of-a-backlog.md). Promise 6 lets a backlog wait while half the limit is in use, and under a tight limit it [now goes between reports](backlog-without-spare-budget.md) |
| A beat of 3 s and a few lost packets | Listed. [The contract leaves 7 s](stale-in-a-double-fault.md#what-cannot-be-had), whatever the beat |
| A row is held until an absent depot is back | No bug. Rows must be current only once every depot has a path, and a held row says what it covers |
| A row is held for good after a lost disk | Listed, where [no fix is possible](held-after-a-lost-disk.md). [Two lost disks in one window](stale-seeds.md) are fixed |
| A restarted root was silent for over 10 s | [One cause](restarted-root-goes-silent.md) is fixed. The run that saw 10.4 s kept no trace, but fits it: that wait lasts for a depot's freshness and a second more, which is 10.3 s |
| An entry that no root can apply | [The known way to make one](duration-kills-every-root.md) is fixed. The rest is listed |
| Two roots wait for a third after a power cut | Listed. [No fix is safe](root-reboot-with-one-down.md) |
| A dead sensor stops a log from being trimmed | [Fixed](dead-sensor-pins-the-log.md) |
| A depot whose readings are over 8 days ahead is stale | Listed: [why](clocks-that-cannot-be-told-apart.md) |
| A current depot was archived 156 s behind | [Tried for, and not met again](archive-left-open.md) |
| A hub that kept restarting broke the limit | [Fixed](hub-restarts-break-limit.md) unless it keeps no file and a burst has just spent the minute, which is listed |
| Short-lived certificates expire in the queue | [Fixed](certificates-expire-in-the-queue.md) |
| A depot's process ended without a word | Most likely a signal from outside, since a panic or an error is logged. It [stopped](../runs/outside-client.md) once the script had its own session, and every benchmark checks for it |
| Bad batches leave a depot large | [No longer so](hostile-input-tried.md) |
| A failover costs hubs times depots | Never measured, so not known to be a bug. It would show at twenty times Coldway, which is listed |
| One seed in 50,000 left a row held, and one a depot away from home | Those seeds were not kept. [A held row's cause](stale-seeds.md) was found in others, and fixed |

## Thieves

| What was admitted | Now |
|---|---|
| A key moves a depot's log time forward for good | Listed |
| A false report has readings rejected for 9 days | Listed |
| A hub's key draws depots away, and uses up the limit | Listed, with [the reason](what-a-thief-can-still-do.md) |
| Revocations are not signed, and a restarted hub heeds a revoked root | Fixed, [for depots](stolen-hub-forges-revocations.md) and [for hubs](restarted-hub-heeds-revoked-root.md) |
| Any hub can forge the archive | Listed, with [the reason](what-a-thief-can-still-do.md) |
| The issuer cannot be revoked, and expiry shuts out no key | Listed, with [the reason](what-a-thief-can-still-do.md) |
| A restore made a used invitation usable | [Fixed](restore-revives-revoked.md) |
| One hub can move a root's time | Listed: [why](clocks-that-cannot-be-told-apart.md) |
| A token that is sent to a depot is good at the roots | Listed, with [the reason](what-a-thief-can-still-do.md) |

## What the simulation still excuses

Each excuse that hides one of these bugs is a [`Gap`](../../crates/sim/src/gap.rs), which names the test of its known issue. The last line of a run counts the seeds that met each.

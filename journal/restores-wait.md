# Restored roots wait

**Status.** Replaced. [Bugs since](bugs/by-decision.md#restores-wait).

[The vault](vault.md) and [epochs](epochs.md) have replaced this.

**The problem.** Restored roots answered, and took reports, while the catalog was still rolling forward. So a reading could count twice or under other labels, coverage went back unasked,
and every feature had to bear a config from the middle of the history.

## For the history

| Option | Sound | Cost |
|---|---|---|
| Repair afterwards | No. [It was built](bugs/a-release-that-a-restore-forgot.md), and left 14 readings of 10 | |
| Trust the root's own `history` file | No. That root may have been down, or its folder may be an old copy | |
| Hold only the depots that have heard of more | No. The harm is done by a depot that has *not* heard of its move | |
| Let no change act until most hubs have it, and wait for most | Yes | Every change needs most hubs, always. With two hubs it saves nothing |
| **Wait for every hub, or for an operator to give it up** | Yes | After a restore, one hub that is down makes every depot stale, and pages after 20 s |

The roots simply place no depot. Hubs go on naming theirs, so that needs no new message, and the places go out in the tick after the last hub is heard.
Retired depots' 15 s for their arrears begin then too.

Roots that find themselves behind with no restore wait in the same way, but not for a hub that has been given up.
An upgrade by a fresh backup lacks no change, so it takes reports until some node shows otherwise. Without that, no depot would be current until the last hub had been upgraded.

## For coverage

A folder's log says how far each depot was covered. A backup cannot.

| A depot has caught up | Against |
|---|---|
| At its first report | A long catch-up comes in steps |
| Once it is covered past the restore's wall time | It rests on the restored root's clock, and is too soon for a log that is ahead |
| **At a cursor that it sealed after the restore,** by the age in its report | A quiet depot needs 3 s of slack, since that age is only a bound and it reports but once |

Reading that from when it last confirmed in came first. The backup has such a time too, and three seeds of 300 then took a step that ended at an old rule as current.

It must also have read the past for every newer query, or a row's coverage would go back. Held rows then get the 30 s that they get in a migration.

Only answers, sources and their metrics wait. A migration used to refuse every request, and `/-/ready`. So `up` now reads the text of that reply, and gives the answers 45 s.

A depot or hub is taken as revoked by the last 16 bits of its serial number, which is all that the roots hear. Each revoked certificate so has one chance in 65,536 of excusing a node wrongly.

## The switch

`restore --let-coverage-go-back` gains the wait for depots, and not that for hubs. It is off because answers then cover less than they had. Use it when a depot is known to be away for long.

# Audits of the checker

The simulation and most tests were written with knowledge of how the system works. So the list in
[PROMISES.md](../../PROMISES.md), the contract tests and [the checker](../checker.md) were made from the documents
alone. This is the record of each time that someone read the checkerfor ways in which a bad system could pass. [The
runs](promises.md) are logged separately.

## The first reading

It found five such ways.

| A system that… | Passed because | Now |
|---|---|---|
| settles windows only when left alone | Settling was checked once, at the close | It is checked in every answer for which all is well |
| holds rows for as long as any depot is away | Under `chaos` some depot always is, so the second half of promise 6 applied only in the last seconds | `chaos` has a lull of 45 s in every 450. Runs under 405 s have the same faults as before |
| loses one root for good | Any one root's answer would do | Each must give the closing snapshot |
| calls every hub `throttled`, and reports only at the end | Throttling excuses promise 6 | `chaos` misses its target if a row is ever 120 s behind a depot that has a path |
| breaks the 2% limit | `./test` ran `chaos` with `--no-gates` | It no longer does |

**One earlier change to a fault test** (d80b28f): `failover` used to take the leader to be the root that hubs sent bytes
to, and now asks the roots. The schedule, seeds, faults and targets are the same, and the root that it picks says that
it leads in a reply that needs a majority. So it is no weaker. But both ways skipped the fault in silence if they found
no leader, and only a run with *every* such fault skipped would have failed. The lab now asks for 5 s, and then counts a
violation.

## A second reading

Someone who had written neither the system nor the checker then compared the checker with the contract.

| A system or a run that… | Passed because | Now |
|---|---|---|
| leaves depots stale while a clock is wrong | Any wrong clock waived promise 6, and a root's waived it for every depot | Only a jump in the roots' `time` does, for 30 s. Faults are compared with the true time, not the root's |
| misdates or refuses readings long before or after a clock step | One wrong clock waived those checks for the whole run | Only near that fault, or if log time has run ahead since |
| names idle or dead hubs as `throttled` | Nothing compared that list with the bytes | A hub named for 90 s must send a quarter of its part. The last line says how much was waived, and at Coldway size over 90% fails |
| sends two bursts in a minute while the lab is slow | Skipping missed samples, the fix for the late close below, left gaps that "the worst 61 s" no longer covered | The ceiling takes in the whole gap. The cause is gone too: a depot has one count, not two for each hub that it ever tried |
| closes late | Nothing looked | Over 95 s after the load fails |
| has a live depot's record left out under `--allow-lost` | The roots' word was taken for it | It must be stale at the close, and its counts must be possible. A root with no record fails too |
| shows `settled` or a wide interval between two kept snapshots | Only kept ones were looked at | Every row of every answer is checked against itself |
| stops a stream's `time`, names unknown hubs, or is silent until its roots are next killed | Not checked, or only at the end of the silence | Each is a violation |

Left as they were, on purpose:

- **Stricter than the contract may be.** A depot is taken to have a path during an election, and while it moves from a
  failed hub. And the target on the age of coverage counts the outage itself: a depot that is back from five minutes
  away, and waits 30 s at a throttled hub, scores 330 s.
- **Laxer than it may be.** "Its hub" is a depot's home or the hub that it is shown under, so the part that rests on the
  home alone is reported. Bytes are not sampled during start-up, so a minute that begins in the middle of it is not
  bounded.

## A third reading: every change to a fault test from d849e5c to d1c9b07

This too was by someone who had written none of the changes, and had not read the implementation. Tests that live inside
the product's sources, and the simulation's judge, were not read. No target, seed or schedule was eased, and since
489d221 the checker's rules have not changed.

| Change | As strict? |
|---|---|
| The retention test's batches are over a day apart (5f35693) | Yes. Left close together, they would be kept for `for`, and that would hide a depot that drops what is unconfirmed |
| `starved_hub.rs` was rewritten (4bfd6b6) | It kept every assertion and gained two cases, but lost the hub's ticks at 400 and 500 ms. So the hub had no turn in which to say `throttled` too soon. **Restored**, and it passes |
| New flags in the wire tests (a55df81, dd7cb07, 760f305) | `ample` was always the opposite of `slow`, and a member's three flags always false, so a codec that dropped them would pass. **Now drawn freely**, and it passes |
| Frame lengths in the wire tests are 2 more (4bfd6b6) | Yes. They follow the format, and expect the same errors |
| Wrong clocks in the checker (f220d84) | Stricter but for two cases, both right. A depot whose log time has run *ahead* is no longer "stale too soon", since its age then says nothing; promise 6 still binds it. And the 30 s of grace count from when the roots' `time` jumps, which may be after the fault |
| Byte sampling no longer forks, and reports its longest gap (a3f3637) | Yes. Counters, samples and ceiling are the same. Over many machines the gap is that of the best-sampled one, so there it can read too low |
| `--cellular` (0254288) | It only adds delay and loss, after the bytes are counted, and the checker allows nothing for it. `ss -ti` in a run showed least round trips of 136 to 148 ms from depots and 20 ms from hubs, and retransmissions |

Listing the documents' promises afresh found three with no test: an unsure root ends its streams, it leaves the answers
out of its metrics, and the lab exits non-zero on a violation. Each now has one, and the system already kept them.

## A fourth reading: from d1c9b07 on

This was by a reader who had written none of it, and had read neither the implementation nor the simulation. No target,
seed or schedule was eased.

| Change | As strict? |
|---|---|
| Three new tests (ddbba21) | Yes. It only adds assertions |
| Byte sampling (a3f3637), read again | Yes. Only the way in which `nft` is found differs |
| `oldest_ms`, and the cellular emulation saying when it is late (8babcb5, 054fa27, 80d7566) | Yes. They only print, and a late line excuses nothing |
| `blackhole --variant barrage` (8babcb5) | Yes, it has the scenario's target. But a record holds its variant by number, and this one was put in the middle. An older `harsh` record was then judged against the readings of `flip`, and showed 137,896 false wrong values. **Moved to the end**, and that record has none again |

`stale` may now come as late as 9.3 s, so little room is left. The checker holds `stale` and `silent` to 10 s in every
answer, and a doctored record now shows that 1 ms more fails. A new test stops twelve sensors half a second apart and
then pauses their hub. In one run, looking every 100 ms, it saw depots pass for current at up to 6.6 to 9.1 s, and no
unlisted sensor older than 9.42 s.

The reading also found two more gaps in the checker.

| A system that… | Passed because | Now |
|---|---|---|
| never shows a cut-off depot as stale while its log time is ahead | Only the last sighting of each state was compared with the cut, and that may come after its end | It must be stale in the first answer 10.25 s into the cut |
| leaves a depot uncovered for long, until its next fault | The age of coverage was taken only when coverage advanced | It is also taken just before each fault. Judged again, seed 58211 has 9.2 s where it had 6.0; both records at a3ee375 keep their violations, 0 and 27 |

Another reader found both fixes (095c53c) and the test of a restore (915f6f5) as strict as before and right by the
contract, and saw each test fail with its fix taken out; but only the *first* answer 10.25 s into a cut is judged, and a
doctored depot that turned current again for the rest of its cut drew no further violation.

## The first, or the best, instead of every one

The gap at the end of the fourth reading had four relatives. ccca792 closes all five, and each has a doctored record
that the checker before it accepted.

| A system that… | Passed because | Now |
|---|---|---|
| shows a cut-off depot as current again, with its log time ahead | Only the first overdue answer was judged. And one state was recorded once, so a wrong answer could hide between two right ones | Every overdue answer is judged, and a current state is recorded anew once anybody has seen the depot stale |
| shows that cut at one root only | One sighting of it as stale spoke for all clients | The same fix |
| shows it as current through two short faults that touch | Each fault began its own 10 s | They make one silence |
| holds a row back in one stream, while all is well | Rows were judged by the best that any client saw | No answer may then hold a row for over 10.25 s. This lapses once any clock has been wrong, since a source may be ahead |
| has an old window wrong or unsettled at one root | Only the first closing snapshot was looked into | The others must be settled too, and to the same values |

A second reader found the change only stricter, and right by the contract. Judged again, the records of seeds 73104 and
73105 still have no violation; but that cannot apply the two fixes that act while a run is watched.

The one other change to the fault test, `--more-queries` (e70ffa2), eases nothing: without the option the same edits are
drawn in the same order.

That left a stream of nothing but keep-alives, which [is now rejected](#what-was-never-sent).

**What the 120 s is for.** That target is the lab's own (c7e3976), and neither the contract's nor a user's. A system
could keep promise 6 by calling every hub `throttled`, so the target bounds what that may excuse. It was not aimed at a
depot that loses its disk with its hub, which the contract lets wait for as long as a sibling is away, and the lab's
everyday drops last up to 300 s. So a system that keeps the contract can miss it. It stays as it is, and the last line
now gives the two parts beside it. Seed 58212's miss was all of that kind: 120.5 s in such a wait, and 21.0 s otherwise.
The checker takes "its hub was lost too" widely: any fault of that hub within 30 s, a pause or a cut included.

## What was never sent

One more reading of the checker asked what a system could leave *unsaid*. Each of these has a doctored record (369311a,
59e5510), and a second reader found that the changes only add rules.

| A system that… | Passed because | Now |
|---|---|---|
| streams a snapshot and then only keep-alives, or has one root that is mute until the close | Any answer from any root would do | A root that has worked for 30 s must stream a change in every 10 s, and reply in every 30 s |
| refuses with 500 or 401, or misnames its events | Refusals were dropped, and the two names not told apart | Only 503 will do, and a stream is one `snapshot` and then `change`s |
| never takes a change of queries | The lab asked for ever, and left that query unchecked meanwhile | It must be taken by the close |
| shows a depot under a dead hub, and so borrows its `throttled` | Any known name would do | What was logged after a hub fell silent cannot have come through it. This lapses once the depot's or a root's clock has been wrong |

A trial, `--variant harsh --hubs 3 --seconds 420 --seed 9104` with the product at 9f020d5, passed. Two promises in the
documents had no test: a slow screen misses nothing, and a depot's folder of another format is left alone. Both now have
one, and were kept. The same promise for a root's folder is not checked from outside, since no document gives that
format.

## The contract, sentence by sentence

The 31 tests in `tests/system/contract` found nothing wrong. Two failed at first through our own guesses: the name of
the authority's key file, and that `--retention` acts at once. It acts once a minute, which `docs/ingest.md` now says.

Some 70 odd requests and fleets were tried by hand at b47029c. What is refused, each time with a reason: a depot and a
hub of one name, `/` in such a name, a table alias, and text in double quotes, which SQLite would take.

A throwaway script also ran small random fleets (2 to 6 depots, 1 to 3 hubs, 6 or 25 queries, values that cross zero or
reach 9e8, bounds from 0 to 100%, readings 25 s late or 20 s early) under kills, pauses and repeated wipes, and compared
every polled snapshot with SQLite. Sixteen runs at b47029c and 902550e checked 396,000 rows and found no wrong value or
count. One showed a reset depot as stale too soon, which was known. And a window that *starts after* `reset_at` may
never settle, if the lost disk had early readings for it. We take such a window to have been open at `reset_at`.

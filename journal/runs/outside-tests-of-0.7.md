# The outside tests of 0.7

Each was made by someone who had not written the code, on unchanged programs, as separate processes. A find had to repeat, and to pass with its trigger left out. The goal was under two finds for each test, and none has met it.
[The bugs](../bugs/README.md) have each that was fixed, and [the known issues](../../docs/known-issues/README.md) the rest.

| Test | Of | Finds | Of those, with no fault |
|---|---|---|---|
| [Clients and connectors](#clients-and-connectors) | 0.6.0 | 10 | 7 |
| [The operator's tools](#the-operators-tools) | 0.6.0 | 5 | 2 |
| [A record of the core](#a-record-of-the-core) | 0.6.0 | 7 | 0 |
| [The first fixes](#the-first-fixes) | A build with those | 6, of which 3 were new in whole or in part | 6 |
| [The fixes of labels and rows](#the-fixes-of-labels-and-rows) | A later build | 6, all new | 3 |
| [The fixes of MQTT](#the-fixes-of-mqtt) | A later build | 4, all new in whole or in part | 0 |
| [The fixes of records and upgrades](#the-fixes-of-records-and-upgrades) | A later build | 4 so far, of which 3 were new | 3 |

## Clients and connectors

**Method.** It read intake, mappings, MQTT, the siren, delivery, maintenance, scopes, the stream, the reader, the exports and the page, and tried the likeliest faults, with Mosquitto and Alertmanager 0.25.

**Finds.** A pending upload counted as the next customer's. A chart hid a returned sensor's upload. Seven were in mappings with keys of the user's own, and none of those showed with an unedited preset. "Which units?" left out depots.

| Record | Faults | Result |
|---|---|---|
| 5 runs of 200 to 240 s, by five kinds of sender | Kills, pauses, cuts, restarts of the broker and of Alertmanager, silences, maintenance, notes and edits | No violation in 18,014 readings, 181 excursions and 8,933 comparisons of a stream with a snapshot |
| 3 runs of 90 s | Overlapping topics edited under load, with kills | 4 equal messages of a door were lost. That fits a known bug, and was not traced |
| 2 runs of 80 s | A disk that fills and empties, and kills | 20,971 readings were exact, and none that got 507 counted |

The first judged counts and sums, true runs, that each excursion paged and its alerts ended, both sirens, six kinds of stream, a scoped token's rows, and samples of exports and records.
It did not judge that nobody is paged twice, and had no moves or lost disks.

**Leads, seen once.**
- With the first root paused, a request to the reader takes 30 s, though the others answer.
- With `use_username_as_clientid`, kills and dropped links raised `shared_session` with no copy running.
- A line mapping for `measurement = "*"`, above one that lists a field, rejects every line with that field.

**Leads, by reading.**
- A broker's queue that is logged under an ended stay may reach the sensor's later owner, since a root's `history` goes by the fleet's version.
- After an epoch that loses a note, a leftover `TiertrackAcknowledged` is never resolved, and could inhibit the next page.
- Invalid gzip, an unknown encoding or a bad `precision` gets 4xx and no `rejecting`. Telegraf then drops the batch.
- A `$share/…` topic beside a wider mapping may drop the depot's own JSON. A field whose name has `/` may turn off the guard of series.

**Not tried.** The page in a browser, Parquet, `export windows`, TLS to a broker or Alertmanager, time intervals, wrong clocks, clones and restores.

## The operator's tools

**Method.** It read the guides, and the code of restores, the vault, certificates, retirements, moves, the archive, `fleet` and `deploy`. Each network came from `deploy`, with 1 or 3 roots and 2 to 10 hubs.
Random runs mixed kills, pauses, cuts, long outages and lost disks with moves, retirements, joins, new keys, restores, epochs and upgrades from 0.5.0.

**Finds.** `pending accept` asked one hub, and counted readings twice. It also settled nothing while the old hub was down. A closed region's window never settled. An export with a renamed column undid a change, and `up` never resumed after a retirement.
The first and third need more than three hubs, since with three each has every copy.

**The record** held every acknowledged reading against windows, `latest`, `readings`, `record`, `ask` and `archive verify`, and watched `version` and the watermarks. 76 runs ended, with 81,847 readings, and none counted one twice.
Thirty more never started, through a mistake in the hosts file.

| Runs | Result |
|---|---|
| 61 | Passed |
| 4 | A window never settled. Three were not traced: each retired a hub with quiet depots, and eight direct tries did not repeat it |
| 1 | The archive lost 68 readings, by a known bug |
| 2 | `version` fell at a restore under 0.5.0 |
| 8 | Faults of the harness |

Some 280 random edits of a fleet also held, each against its export and a restore.

**Leads,** by reading but for the fourth.
- With no archive, a retirement that needs an absent neighbour's values asks the hubs in order, which may take hours with 40.
- `fleet apply` sends a new difference without asking again if a colleague's change came while it waited. That can retire the colleague's depot.
- An epoch's 503 leaves out a depot that has had a new key since the backup, and compares only 16 bits of a serial.
- After a new authority, a depot with a new disk logged an error each second, for log that it could not verify.
- The archive keeps the changes of fleet that an epoch lost, and may describe later readings by them.

**Not tried.** S3, MQTT, excursions and pages, wrong clocks, reboots, growing the group, systemd, large fleets, and releases before 0.5.0.

## A record of the core

**Method.** The last recorder and checker, with power cuts that drop unsynced writes, damage to any file, holes, clocks that are wrong by 3 s to 400 days, MQTT, keys, imports, tokens, maintenance, upgrades, and a count of traffic by nftables.
22 runs of 150 to 300 s had 1.78 million readings, most of them imported, 8,800 excursions and 4.3 million judged rows. They had 116 power cuts, 91 spoiled files, 25 lost disks, 53 wrong clocks, 101 cuts, 3 upgrades and 725 edits.
With one reading taken out of a sound record, the checker fails in six ways.

**Finds.** Five need a depot's wrong clock: kept messages were lost, or doubled; owed windows settled empty; old readings passed for current; and a chart passed for whole. A break made the archive look forged, and a flapping downlink broke the traffic limit.
Four came first from the random runs. No power cut, damage alone or upgrade lost or doubled a reading that the promises cover.

| | Promises |
|---|---|
| Judged | No reading lost, doubled, invented or refused; receipts, logs, labels and moves; losses shown; bounds, counts, rankings and settled rows; watermarks, time, staleness, progress and recovery; edits; true runs, ids, withdrawals and notes; `ask`, `rules test` and the reader; tokens that end or are revoked; the traffic limit |
| In part | Log times, silence and edits of rules under wrong clocks; debts; pages, to a mock; imports, of plain CSV; charts; upgrades, from 0.5.0 with no backup; six restores; scopes; explanations and the siren |
| Not judged | Full disks, line protocol, webhooks, brokers' crashes, S3, a real Alertmanager, upgrades by a backup or from before 0.5.0, stolen keys and large fleets |

**Not resolved.** One run with holes, logs that were ahead and smashed segments flagged 3 doubled and 15 lost readings. The doubled ones look like the checker's own false alarm: with holes, it takes a dump's pending readings for truth.
The lost ones had counted, and are in no archive. They may lie in a second hole, which is an inference.

**Leads.**
- While a log is ahead, a loss is dated in the future, so whoever resends "after `reset_at`" by a true clock misses it. Seen once.
- A retired depot's alarm `stranding` should be late by its log's lead.
- A depot whose system clock stays years slow never trims, even when it is full.
- The inbox's wrong arrivals should also give a message the labels and mappings of the wrong moment.
- An unsigned piece is probably merged into its hour's and day's objects, which would then fail as a whole.
- A hole of 1.4 s is shown as `[0, …]`, and every earlier late reading is then pending, though the archive has that log.
- After several edits of `for`, one depot's own list still differed from the roots' at the end of a run.
- The find on traffic was not run at Coldway's size, nor with loss both ways.

## The first fixes

**Method.** It read the changes to columns, imports, mappings, tokens and notes, and ran that build beside 0.6.0. Its loggers' files were written from memory, and are no real exports.

**Finds.** Two ways for a new column to give an owner the former's past, one of which had newly come to hide other customers' pasts. Two in imports, of which storing °F as °C beside a column of `hPa` was new.
Four new faults of a value at `../`. And a note on its way answered a worse reading.

**What held.** About 80 files, like those of ten makers. A `send` token at six routes. Charts of 24 sensors under random moves and late uploads.
One record of 55 s under kills, pauses and cuts: 1,522 retried messages counted once, a rival device never got in, and coverage never went back.

**Its second reading** of the judges and tests that had been replaced, by reading alone:

| Replaced | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The checker's `is_whole_before_a_loss` | Yes. `reset_at` may be earlier than what has counted | Yes |
| The lab's `read_logs_again` | Yes. It read a log before its rebase | Yes. A failed second read is only printed |
| `patches.rs`, of queries | Yes, for added columns | **No.** It skips its comparison for every added column. `owners.rs` draws no column that shares a text with the owners', so it missed both finds |
| `readers/questions.rs` | Yes | Yes |
| `upgrade.rs` | Yes | Nearly. It does not assert that a new column bars the way back to 0.5.0 |
| `contract/operating.rs` | Outdated | Yes |
| `control_room.rs` | Outdated | Slightly less. It lets any number of readers' tokens by, which the one above covers, and no longer checks the alignment |
| Import's `13-Feb-26` | Yes, it was a guess | Yes |
| Import's `Humidity` under `--unit F` | Only by the new promise | Yes |
| The simulator's `had_it_first`, deleted | Yes, it excused a real bug | Stricter, but its runs seem not to meet the order of the find on notes |
| `a_note_that_comes_again…` | Yes | For placing. It no longer shows that a note which has been placed stays put when it comes again |
| `any_column_makes_a_valid_label` | Yes | Stricter |

**Leads.**
- A column is added beside `owner`, and a sensor changes hands only in the new one. The new owner gets the past. Seen once.
- By `--dry-run`: a column `Time Zone` wins over `--zone`, `Temp (0.1°C)` is ten times too high, and a column `Scale` raises no doubt. A truck's file with a changing `Location` is refused even with `--overrule`.
- By reading: a depot of 0.6.0 may take the new claim of a device for a series alone. After a restore from before the reader's token was made, nothing makes another until `up` restarts.

**Not tried.** Thin runs and their escalation against an Alertmanager, the paced siren, the third root's clock in new ways, and the size of the first report after a shuffled outage.

## The fixes of labels and rows

**Method.** It read the changes, and ran six drivers on one root and one hub, with few seeds and small fleets. Each find passes under 0.6.0.

**Finds.** After a new limit, a late excursion of a sensor with a `period` was missed, a false one stayed, and a slow sensor's thaw sounded no siren. One reading that was dated ahead froze a sensor's labels.
A third depot's outage held up thaws, and stranded an upload. Depots that returned in turn raised a false `too_late`.

**What held.** One story on time, lagging, uploaded and shuffled, through kills, a wiped disk and an upgrade: ten queries always agreed. 348 excursions and their defrosts, in six orders, against its own model.
A debt of 140 s with relabels unsettled no row. Under random moves each reading counted once, but slowly. Syncs of 12 s restarted no node.

**Its second reading,** by reading alone:

| Replaced | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's `receipts.rs` and `truth.rs`, the checker's `give_own_labels`, and the outside check's `_has_own_labels` | Yes, by the new promise | Nearly. **Each copies the product's clamp** to the neighbours, and so blesses the frozen labels |
| `oracle/edits.rs`, `verdicts.rs`, `is_alike`, `late.rs`, and three tests of real processes | Yes | Yes, or stricter |
| `true_runs.rs`, of an old image | **Not shown** | **No.** Its input was changed with its answer, so a late reading that leaves the extremes alone is no longer tested |
| `pending.rs`, of a third depot | It demanded the old design, which had merits | Yes, for the new one |
| `none_is_lost_if…` | No | **Weaker.** It no longer passes readings on, so its name is untrue |
| `rows/members.rs`, `settled.rs` | Yes. It copied the product | Stricter on settling, and looser on `covered_to` where it says so. **It takes `lacks` on trust** |
| `is_of_old_image` | The exemption is fair | **Too wide.** After any rebase it also excuses ordinary backdated readings |
| `alarms/rows/tests.rs`, `revivals.rs`, `signs.rs` | Their interface changed | Yes, but only the simulator now tests what "finished" means |
| The new `on_time_or_late.rs` | | It left out `period`, where two finds were |

**Leads.**
- A share whose disk waits in state `S` would count as stuck, and restart its node. That restart fails once the program's file has been replaced.
- A thaw that spans a change of limit, with each side shorter than `for`, is no longer listed when it is uploaded late. That is as on time, and as documented.
- A slow sensor is absent from `latest` after any relabel, so alarms over `latest` are blind to it. That is documented.
- The false `too_late` for `below` on counts, and with a gateway that lags steadily.

**Not tried.** The vault's threads, restores during a debt, three roots, stalls of over 300 s, and stalls at scale.

## The fixes of MQTT

**Method.** It read the changes to MQTT, kept messages and hubs' copies, and ran them with a real Mosquitto beside 0.6.0. Its checker compares totals, so a loss and a double could cancel.

**Finds.** A long queue dropped live messages at QoS 0. One overflow made Mosquitto pass for a broker that reuses ids. A steady fridge's new messages waited as twins, and a retired depot never left a steady broker.

**What held,** in one run each. Seven earlier finds stayed fixed. 140,000 equal messages through three kills. Queues of 70,000 through kills, moves and a retirement. A real crash of the broker made exactly its 300 repeats twins.
The inbox under clocks that were true, fast and slow. Five hubs wiped in turn, with the archive on.

**Its second reading,** by reading alone:

| Replaced | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The test of a queued reading of a retired sensor, and three in `repeats.rs` | Yes, or no longer wanted | Yes, but none checks the reason for waiting, and the case "unmarked, same id and bytes" is lost |
| The known issue of ten minutes | It asserted the bug | As strict. It does not show that anything waited, and runs no shared broker |
| The oracle's `is_owed` | Too lax | Stricter |
| Its `may_wait` | Needed | **Wider than the guide.** A timed reading that is stuck as pending passes, and so do any number of twins at a shared broker |
| Its `may_have_twin` | Needed | **Laxer.** One flagged message exempts the twins of all equal ones, and a false twin is accepted and passes |
| Its `BrokerCrashed` | | Still unbounded, so the seeds would not notice that fix being undone |

**Leads.**
- After a lost disk, queued messages of a sensor that was retired earlier are pending. Seen once.
- Passing on ran at 100 to 150 readings a second, so queues of 35,000 moved readings were not seen to their end.
- A depot that 0.6.0 retired, and that is then upgraded, should take its broker's old queue.
- A shared broker over ten minutes after a release, a recall from a watcher that has an abandoned branch, and a far broker's cost of sending its queue again.

## The fixes of records and upgrades

It read six commits, and ran small networks beside 0.6.0. **It found five bugs,** of which three were regressions in records.

| Find | Since |
|---|---|
| A record gives 200 without a late upload whose object is missing. Release 0.6.0 gave 409 | Open |
| After 30 to 60 requests in a row, whole periods get 409 | Open |
| A wholly archived depot that is off gets 409 while its hub is down | [Mended](../bugs/record-asked-a-hub-that-had-no-copy.md), while a watcher is up |
| A root of 0.6.0 cannot start on the new unit | [The guide is mended](../bugs/old-root-could-not-start-on-a-new-unit.md) |
| A report by label or depot gives 404 for a new logger's upload. So did 0.6.0 | Open |

**What held.** Upgrades by a backup, rolling, and back and up again. The loss of every root's data, old images, and `--trust-disk` on two and three roots. In 130 s of faults, none of 24 replies of 200 lacked a counted reading.

**Leads.**
- Anything else that uses the spare budget, such as a backlog, should give every whole record 409.
- `POST /api/v1/unarchived` with a `read_to` of -1 lets any viewer make hubs read a week of copies. `POST /api/v1/limits` takes a customer's other labels on trust.
- A depot that has followed its hub to a new address ignores `--hub` with the old one, and may be stranded if the hub goes back while it is off.
- Not tried: S3, ended certificates, the page, `rules test`, `export parquet`, merged objects, and the proof of a cut piece.

## The first draw after the fixes

The first 2,000 seeds had 16 that were late, from 14, and **10 that were more than late, from none.** Seven were of excursions, and two slow sweeps of the simulator failed too, so [the corrections by ended rules](../ended-rules-correct.md) were undone.
What the next draw still had is in [the list of seeds](../../docs/known-issues/untraced-seeds.md), and has not been traced. The judge of settled rows is new, so nobody knows yet whether 0.6.0 would fail those too.

Three checks were changed late, and have had no second reading: those of [a reading's own labels](../bugs/three-checks-misjudged-a-readings-own-labels.md), of which one no longer bounds a wait at 12 s.
Nor has `has_kept_time` in the simulator's oracle.

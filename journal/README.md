# Journal

This is why tiertrack is built as it is. Each entry is one decision. It opens with whether it still stands, then has the problem, the choice and what
decided it, and goes on to the options that lost and the guesses that were wrong. Figures are from the commit at which
they were taken, and the current ones are in [BENCHMARKS.md](../BENCHMARKS.md).
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the system as it is now, and [the terms](#terms) are explained below.

## Read these ten first

1. [Foundations](foundations.md): why no answer rests on a hub's disk, and why we use TCP and Raft.
2. [Send intervals, and name places in the log](intervals-and-cursors.md): how answers stay within their bounds, and
   readings count once, on 2% of the traffic.
3. [Moving depots between hubs](reparenting.md): why a dead hub's last report cannot count twice.
4. [One judge](one-judge.md): why the root decides when a depot moves.
5. [One budget](one-budget.md): why the traffic limit is kept in one place.
6. [Dividing allowances](dividing-allowances.md): where filtering pays, and why rebalancing hardly does.
7. [Rebasing a log](rebase.md): what happens when a depot's disk is lost, old or cloned.
8. [Time, when any clock may be wrong](clocks.md): how the root proves that a depot is fresh.
9. [The simulation](simulation.md): how we look for bugs, and how we know that it can find them.
10. [Against Prometheus federation](prometheus.md): what all this gains over the usual tool, and where it loses.

## The other decisions

**The protocol**
- [How far back a new column speaks](new-columns.md)
- [The stages of a retirement](retirement-stages.md)
- [A reading has the labels of its own time](labels-of-its-own-time.md)
- [An ended rule goes on correcting what it listed, which was undone](ended-rules-correct.md)
- [Small causes of lost and misstated readings](small-causes.md)
- [Maxima over `latest`: merged at the hub, or kept per depot?](extremes.md)
- [Rows that were held for minutes](held-rows.md)
- [How long a depot may count as fresh](leeway.md)
- [Proving that a depot is fresh after an election](freshness-after-an-election.md)
- [Clocks that are years out at boot](wrong-clock-at-boot.md)

**Traffic**
- [One depot's backlog is staged at the root](staging-backlogs.md)
- [A store's small backlog is an ordinary report](small-backlogs.md)
- [After an outage the present goes first, and history is owed](owed-history.md)
- [Twelve hours away: rounds of owed history grow to fit the budget](twelve-hours.md)
- [The wire encoding](wire-encoding.md)
- [Fewer bytes, and how many queries fit](fewer-bytes.md)
- [Ceilings: maxima by their distance from the top](ceilings.md)
- [What a query will cost](cost-of-a-query.md)
- [What a new link knows already](cold-links.md)
- [What a connection costs](handshake-bytes.md)
- [What a start costs](first-minute.md)
- [Depots that report every few minutes](quiet-depots.md)
- [Harsh chaos asks for half as much again as the limit](harsh-chaos.md)
- [Rations, and a surplus](rations.md)
- [One spacing for all hubs, and a share for bulk work](spacing.md)
- [A hub compresses what it sends its watchers](what-watchers-are-sent.md)

**Queries**
- [The root compiles queries](who-compiles.md)
- [Relabelling and moving sensors](correcting-a-fleet.md)
- [Compiling layouts quickly](compiling-layouts.md)
- [A `WHERE` goes to depots as a step function](where-as-step-functions.md)
- [`for` and `previous` are rebuilt from the log](held-for.md)
- [Rankings, percentiles and sliding rows are made from ordinary cells](richer-queries.md)
- [What a change of queries costs a depot](changing-queries.md)
- [Fleet files as spreadsheets save them](fleet-files.md)
- [Readings that come late](late-readings.md)
- [Looking back without stopping](looking-back.md)
- [A rule starts at the root's cursor, and ends where the depot hears](rule-times.md)
- [Loggers that upload in batches](uploads-every.md)
- [Arithmetic and several aggregates need nothing new between nodes](arithmetic.md)
- [Asking the archive costs little more than decoding it](asking-the-archive.md)
- [Defrosts](defrosts.md)
- [A new query's past rides on ordinary reports, with a hub's depots in step](filling-in-the-past.md)
- [Two excursions over the same hours](runs-across-stays.md)
- [A zone's rules travel with the query](time-zones.md)

**Depots**
- [What a retired depot hands over](handing-over.md)
- [Importing loggers' files](importing-files.md)
- [Import obeys or refuses](import-obeys-or-refuses.md)
- [What a note answers](what-a-note-answers.md)
- [Serving the archive to customers](reader.md)
- [What a record lacks](what-a-record-lacks.md)
- [Which series a sensor is](which-series-a-sensor-is.md)
- [The log](depot-log.md)
- [A log with damaged or trimmed readings](damaged-logs.md)
- [Compressing the log](log-compression.md)
- [Clients cannot hold up reports](depot-daemon.md)
- [Reading gateways' messages, and showing what was refused](mappings-and-rejections.md)
- [Readings that arrive out of order](back-fill.md): an earlier design, which was not built
- [A second copy of every reading](archive.md)
- [A depot's memory is mostly code](footprint.md)
- [How fast a depot takes readings](intake-speed.md)
- [Choices that must come out the same when a request is sent again](dating-before-intake.md)
- [Telling a broker's copies from messages](mqtt-copies.md)
- [What Telegraf and Mosquitto really do](telegraf-and-mosquitto.md)
- [What a mapping passes over, and what it rejects](what-a-mapping-passes-over.md)
- [Moving a sensor between depots](moved-sensors.md)
- [Readings that cannot be judged yet](pending-readings.md)
- [Finding a reading by its own time](searching-by-own-time.md)
- [A depot's own cost](a-depots-own-cost.md)
- [A depot's own list, notes and siren](a-depots-own-list.md)

**Copies of the logs**
- [One history for every reader](one-history-for-every-reader.md)
- [One form for a depot's records](records.md)
- [Hubs archive from their own copy](archive-from-the-copy.md)
- [The archive keeps the log's order, without keeping the readings twice](archive-log-order.md)
- [How a hub waits for its disk, and finds what it lacks](hub-copy.md)
- [A hub's store: our own files, or redb](hub-store.md)
- [Clones take turns](clones-take-turns.md)
- [Taking one depot's values out of a sum](departures.md)
- [Fetching a log back](fetching.md)
- [Which labels a report goes by](fleet-in-the-archive.md)
- [Covered log that nobody holds](holes.md)
- [A log that can change its line](rebasing-a-log.md)
- [Keys in the log](keys-in-the-log.md)
- [Stamps in the log](stamps-in-the-log.md)
- [The inbox is a branch](the-inbox-is-a-branch.md)
- [Messages in the simulator](messages-in-the-simulator.md)
- [No timer decides a message's fate](no-timer-decides-a-fate.md)
- [Packet ids that go round](packet-ids-that-go-round.md)
- [Repeats that an id cannot tell](repeats-that-an-id-cannot-tell.md)
- [Asking the hubs that hold the copy](asking-those-that-hold-the-copy.md)
- [Twins](twins.md)
- [Twins are counted](twins-are-counted.md)
- [Depots sign what hubs keep](signed-copies.md)

**Roots and their disks**
- [Upgrading a root's folder from 0.4.0](replaying-a-log-of-0.4.md)
- [The vault](vault.md)
- [Who vouches that a state is the newest](vouching.md)
- [Hubs vouch at every start, and only answers wait for them](hubs-vouch-at-every-start.md)
- [A thaw pages while the roots count nothing](paging-while-nothing-counts.md)
- [Epochs](epochs.md)
- [Every way to an epoch, in one place](every-way-to-an-epoch.md)
- [Restored roots wait](restores-wait.md), which those two replace
- [Histories that have parted are merged](merging-histories.md)
- [The roots sign what goes down](roots-sign-what-goes-down.md)
- [Can the roots check a hub against its depots?](checking-a-hubs-sums.md)
- [One owner for the list of excursions](one-list-of-excursions.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)
- [A maintenance waits for no upload](a-maintenance-waits-for-no-upload.md)
- [Judging pages in the simulator](judging-pages.md)
- [A root whose disk went back in time](old-disks.md)
- [Pledges: a root reboots while another is down](pledges.md)
- [A root whose bytes are wrong](damaged-roots.md), on disk or in memory
- [Elections on a slow disk](slow-disks-and-elections.md)
- [A node that has died is not waited for as a silent one is](word-of-a-death.md)
- [A root with a full disk](full-disk.md)
- [Snapshots by replay time](timed-snapshots.md)
- [Reading earlier releases](upgrades.md)
- [Installing a depot's package early](installing-early.md)
- [Freezing the formats of 0.4.0](freezing-0.4.0.md)
- [Migrating a root's folder](migrating-a-folder.md)
- [Only the release that wrote a log should replay it](only-its-own-release-replays-a-log.md)
- [Only the roots' clocks decide the time](network-time.md)
- [Reading old formats by recorded shapes](reading-old-formats.md)
- [The catalog never goes back](catalog-history.md)
- [Rewriting a log that an earlier release had reset](rewriting-old-logs.md)

**The control room**
- [Which page is owed](which-page-is-owed.md)
- [Serving answers to many screens](serving-answers.md)
- [What readers can make a root hold](reply-memory.md)
- [A page that cannot look current when it is not](control-room-page.md)
- [Excursions travel as events between cursors](excursions.md)
- [Late readings give the true runs](true-runs.md)
- [A recheck that is owed is in the cursor](owed-rechecks.md)
- [Missing data must not clear an alarm](alarms.md)
- [When a depot is done with a window](done-with-a-window.md)
- [Judging every window, however late](late-windows.md)
- [Three ways in which an alarm was missed, or never ended](alarms-that-were-missed.md)
- [A note is judged once, and a defrost on one clock](notes-judged-once.md)
- [A depot's notes are in its log, and go up in bundles](notes-in-the-log.md)
- [Where a note is filed decides nothing](where-a-note-is-filed.md)
- [What a row can prove, and one last row for a group that has left](what-a-row-can-prove.md)
- [Charts and figures that claim no more than is known](charts-that-claim-no-more.md)
- [Edits of queries and rules that cannot undo a colleague's](conditional-edits.md)
- [Knowing that an alert has paged](knowing-that-an-alert-paged.md)
- [Every note on an excursion is kept](notes-on-excursions.md)
- [A token for one customer](scoped-tokens.md)
- [Tokens that end, for several sites, and maintenance by their staff](tokens-of-staff.md)
- [An audit log with values and reasons](audit-log.md)
- [What a screen costs in a large fleet](screens.md)
- [Acknowledging, escalating and maintenance](the-shift.md)

**Security**
- [Connection caps that strangers cannot turn against us](strangers-and-caps.md)
- [Messages from a stolen key](hostile-messages.md)
- [Revoking a parent](revoked-parents.md)
- [Joining and renewal](joining-and-renewal.md)

**Scale**
- [Less work under the root's lock](root-at-scale.md)
- [Twenty times Coldway](twenty-times.md)
- [A change of queries that pauses nothing](revisions.md)
- [A busy root must not make work for itself](overload.md)
- [What will stop the root next](next-limit.md): a design that is not built
- [Why faults made hubs and roots grow](hub-and-root-memory.md)
- [A session takes an amendment](amendments.md)
- [A hub always answers](a-hub-always-answers.md)
- [A rig for the national fleet](national-rig.md)
- [A workload for a national fleet](national-workload.md)
- [A hub of thousands of depots](a-large-hub.md)
- [A large hub staggers its welcomes, and keeps its sums](a-hubs-running-cost.md)
- [No move for being late when everyone is](congestion.md)
- [A busy hub keeps its depots](busy-hubs.md)
- [The root's cost follows what changed](a-roots-running-cost.md)
- [Making a change cost what it touches](cost-follows-the-change.md)
- [Editing a fleet by its difference](editing-by-difference.md)
- [A change of fleet is worked out once](a-change-is-worked-out-once.md)
- [Founding a national fleet](founding-a-national-fleet.md)
- [Large heaps come from mimalloc, and the catalog stays in the snapshot](large-heaps.md)
- [A supervisor for every daemon](a-supervisor-for-every-daemon.md)
- [The work of one step](the-work-of-one-step.md)
- [Where the time goes in the national fleet](where-the-time-goes.md)

**Checking and tools**
- [The tests pin bugs, and not timings](unpinned-timing.md)
- [The lab tells its checker of no restore, and waits for nothing that its own faults hold up](the-lab-tells-of-no-restore.md)
- [`./test` builds once, and waits once](one-build-for-tests.md)
- [Keeping a failing seed as a plan](kept-plans.md)
- [A checker that shares nothing with the system](checker.md)
- [Making the protocol readable](readable-code.md)
- [The generated workload](generated-workload.md)
- [The hard workload](hard-workload.md)
- [Cellular links on one machine](cellular-links.md)
- [Starting 1,541 processes](starting-a-network.md)
- [One library for each job](libraries.md)
- [A crate for each role, and where a seed's time goes](crates-and-the-test-loop.md)
- [What a simulated seed costs](seed-cost.md)
- [A judge that knows only the set of distinct readings](distinct-readings.md)
- [How a black box can know when a reading counted](checker-in-any-order.md)

## Bugs

[bugs/](bugs/README.md) has one entry for each bug that was found in a release, [listed by decision](bugs/by-decision.md). Where one disagrees with an entry above, it is the newer.

## Replaced

These mechanisms were last present at 523ac1b. They are kept for their numbers and their lessons. They grew from two
early decisions: that each hub keeps its own part of the traffic limit, and that each child judges whether its parent is
well.

- [A traffic governor at each hub](replaced/governor.md)
- [Sharing the limit through a refund pool](replaced/pool.md)
- [Sharing a shortage of budget](replaced/running-short.md)
- [Deciding which hubs to name as `throttled`](replaced/throttled.md)
- [Followers that held hubs' greetings](replaced/lobby.md)
- [Depots that detect a silent or slow hub by themselves](replaced/silent-hubs.md)
- [Shortening the waits in a depot's search for a hub](replaced/recovery.md)
- [The time that a move had to spare](replaced/margin-of-a-move.md)
- [Chasing depots that were stale although they had a path](replaced/stale-with-a-path.md)

These went with the redesign of clocks and rules in 0.4, and were last present at f9d8a73c.

- [The first hub to answer could set a root's time days ahead](replaced/first-hub-sets-the-time.md)
- [One hub whose clock stood still overruled a true root and its depots](replaced/hub-whose-clock-stood-still.md)
- [A late offer moved a rule's end after its depot had reported](replaced/late-offer-moved-a-rules-end.md)
- [A restart that the root had not heard of misplaced the end of a rule](replaced/log-leaps-past-a-rules-end.md)
- [A new rule misses a sensor whose retirement is dated after its `since`](replaced/new-rule-misses-a-retired-sensor.md)
- [One root's wrong clock showed in answers, spread, and dated changes](replaced/one-roots-wrong-clock.md)
- [A new rule began in time that was covered already](replaced/rule-begins-in-covered-time.md)
- [A change of rule doubled or lost excursions in a log that was ahead](replaced/rule-change-at-fast-clock.md)
- [A rule ended late after a root had booted in 1970](replaced/rule-ends-late-after-a-vote.md)
- [A small correction of the root's clock made a depot stale](replaced/small-correction-of-the-roots-clock.md)
- [A new leader and one hub took the network three years back](replaced/two-wrong-clocks-after-an-election.md)
- [Putting a root's clock to a vote](replaced/votes-on-the-time.md)

These went when rebases and the catalog's history replaced floors, tallies and matching, and were last present at 78d9b6e1.

- [A backup does not bring back readings that were damaged between a reset and its report](replaced/backup-after-a-second-reset.md)
- [A backup that was put back after damage did not make that good](replaced/backup-after-damage.md)
- [A backup that fitted the root's cursor brought nothing back](replaced/backup-that-fits-the-cursor.md)
- [A window loses readings if a column comes back while their depot is off](replaced/column-comes-back-while-a-depot-is-off.md)
- [A sensor counted under an empty label, if a column was dropped before its depot's upgrade](replaced/column-dropped-before-a-depots-upgrade.md)
- [A copy of a depot is switched on](replaced/copied-depots.md)
- [A refused copy was let in after its depot had been reset with the same disk](replaced/copy-let-in-after-a-reset.md)
- [Damage just after a reset cost sound readings](replaced/damage-after-a-settlement.md)
- [What a displaced depot had logged never counted, and was not archived](replaced/displaced-depot.md)
- [A message that a fast depot had dated stalled its MQTT](replaced/fast-depot-stalled-mqtt.md)
- [A source's fleet was too old after a restore](replaced/fleet-lagged-after-a-restore.md)
- [Sensors that a restored root has forgotten](replaced/forgotten-sensors.md)
- [Roots that were founded anew from an older folder dropped a later mapping](replaced/founding-anew-dropped-a-mapping.md)
- [MQTT readings that were held for a queue were lost if their sensor was moved](replaced/held-mqtt-readings-lost-in-a-move.md)
- [An image archived readings that damage had kept from counting](replaced/image-archives-what-damage-took.md)
- [An old copy from between several starts listed readings as lost that had counted](replaced/image-from-between-starts.md)
- [An image that starts at once in a depot's place keeps no tally](replaced/image-taken-for-a-restart.md)
- [A floor that release 0.2.0 made left out a reading without a word](replaced/image-under-an-older-floor.md)
- [`latest` went back to a reading that a backup had brought back](replaced/latest-went-back-after-a-backup.md)
- [A depot that loses its disk](replaced/lost-disks.md)
- [On a shared broker, a moved sensor's readings counted again at its new depot](replaced/move-on-a-shared-broker.md)
- [Another sensor's fast clock cost a moved sensor its next readings](replaced/moved-sensor-shut-out-by-a-fast-clock.md)
- [A flipped bit in the MQTT spool dropped acknowledged readings](replaced/mqtt-spool-damage.md)
- [A new query resets a depot that has lost a covered reading which it needs](replaced/new-query-needs-a-destroyed-reading.md)
- [A note without labels took a restored root's sensor for its own](replaced/note-without-labels.md)
- [A stolen key could do harm through offers of forgotten sensors](replaced/offers-from-a-stolen-key.md)
- [A later query missed what an old copy logged under old labels](replaced/old-copy-logs-under-old-labels.md)
- [An old copy's excursion under old labels was never listed](replaced/old-copys-excursions-under-old-labels.md)
- [A mapping from before a restore overruled one that was applied since](replaced/old-mapping-overrules-a-new-one.md)
- [After a restore, a run that was cut under 0.2.0 lasted until its depot's upgrade](replaced/older-retirement-dated-at-the-upgrade.md)
- [A reset dropped acknowledged readings that had never counted](replaced/one-floor-for-a-depot.md)
- [A depot's queue was rejected if its sensor had been lent to another depot](replaced/queue-of-a-sensor-that-came-back.md)
- [An old copy did not archive readings that had counted, though it was sent them again](replaced/resent-readings-not-archived.md)
- [A backup was reset for lost readings that it then did not bring back](replaced/reset-that-brought-nothing-back.md)
- [A depot that needed a reset waited for absent depots, although its disk was only damaged](replaced/reset-waits-for-absent-depots.md)
- [After a restore, a forgotten sensor's MQTT readings were dropped in silence](replaced/restore-dropped-mapped-readings.md)
- [Restored roots forgot a reset](replaced/restore-forgets-reset.md)
- [A restore hid a lost disk](replaced/restore-hides-a-lost-disk.md)
- [After a restore, a retired sensor was not known again, or its excursion was not listed](replaced/restore-mistakes-a-retired-sensor.md)
- [After a restore, sensors were matched by position](replaced/restore-relabels.md)
- [A quiet sensor left `latest` when a restore undid its relabel](replaced/restore-undoes-a-quiet-sensors-relabel.md)
- [A depot that was retired cleanly cast doubt on its former sensors for ever](replaced/retired-depot-doubted-for-ever.md)
- [A retired depot's last window does not settle](replaced/retired-depots-last-window.md)
- [Retiring a depot did nothing while another of its hub's was away](replaced/retirement-waits-for-absent-depots.md)
- [Readings that a backup had brought back stopped counting at a restore of the roots](replaced/revived-readings-lost-at-a-restore.md)
- [While a depot caught up after a restore, windows settled without its relabelled sensor](replaced/settled-without-a-sensor-taken-back.md)
- [A backup counted readings twice after damage to covered readings under release 0.2.0](replaced/short-marks-after-an-older-reset.md)
- [A backup could count a reading twice after damage under release 0.2.0](replaced/short-marks-of-the-last-release.md)
- [The MQTT spool logged readings before their time, and shut out true ones](replaced/spool-logged-ahead.md)
- [The MQTT spool overtook the rest of its message](replaced/spool-overtook-its-message.md)
- [A reading on a shared broker counted twice if a restore undid its sensor's move](replaced/undone-move-on-a-shared-broker.md)
- [A depot that is upgraded amid a restore lists readings as lost](replaced/upgraded-amid-a-restore.md)

## Logs of runs

These are records and not decisions. They include the runs that failed, and "now" in them means the time of writing.

- [The check of the bug fixes](runs/check-of-the-fixes.md)
- [The second check of the bug fixes, and the testers' runs](runs/second-check-of-the-fixes.md)
- [The third check of the bug fixes, and the testers' runs](runs/third-check-of-the-fixes.md)
- [The last check of the bug fixes, and the testers' runs](runs/last-check-of-the-fixes.md)
- [A review of the changed tests and judges](runs/review-of-changed-tests.md)
- [A review of revivals, forks, new keys and reports](runs/review-of-revivals.md)
- [A review of kept messages, frames, `unless` and joined files](runs/review-of-kept-readings.md)
- [A review of pages, notes and alarms](runs/review-of-alarms.md)
- [What the bug fixes cost](runs/cost-of-the-fixes.md)
- [6,000 seeds with maintenances and an Alertmanager](runs/seeds-of-pages.md)
- [What the first benchmarks found](runs/bench-findings.md)
- [The baseline](runs/baseline.md)
- [The benchmarks of release 0.1.0](runs/release-0.1.0/README.md)
- [The benchmarks of release 0.2.0](runs/release-0.2.0.md)
- [The benchmarks as release 0.3.0 gave them](runs/release-0.3.0.md)
- [The benchmarks of release 0.4.0](runs/release-0.4.0.md), and [the figures that it gave](runs/release-0.4.0-figures.md)
- [The benchmarks of release 0.6.0](runs/release-0.6.0.md)
- [Runs that checked every promise from outside](runs/promises.md)
- [Two hours of unceasing faults](runs/two-hours.md)
- [On many machines](runs/many-machines.md)
- [Twenty times Coldway on real processes](runs/twenty-times.md)
- [Changes and storms at twenty times Coldway](runs/nation.md)
- [Runs of the simulation](runs/simulation.md)
- [Seeds in which a depot with a path was stale](runs/stale-seeds.md)
- [Audits of the checker](runs/checker-audits.md)
- [Reviews of the protocol](runs/review.md)
- [A second outside client, and a review of the changed tests](runs/outside-client.md)
- [The last independent check of release 0.2.0](runs/final-check.md)
- [The harsh run with seed 931208](runs/harsh-931208.md)
- [A second reading of the tests that the redesign changed](runs/review-of-the-redesigns-tests.md)
- [An outside check of the first redesigns](runs/outside-check-of-the-first-redesigns.md)
- [An outside test of excursions](runs/outside-test-of-excursions.md)
- [An outside test of the vault](runs/outside-test-of-the-vault.md)
- [An outside test of vouching, and of notes in the log](runs/outside-test-of-vouching-and-notes.md)
- [The outside check learns the vault, epochs and imports](runs/outside-check-of-0.6.md)
- [The outside check learns edits, outages, files and tokens that end](runs/outside-check-of-edits-and-outages.md)
- [A second reading of the judges that changed for 0.6](runs/second-reading-of-judges-for-0.6.md)
- [A trial of pledges, by someone who wrote none of them](runs/trial-of-pledges.md)
- [A second reading of the judges that came with the rebase](runs/rebase-second-reading.md)
- [A second reading of the tests that came with quiet depots, rations and depots' own lists](runs/growth-second-reading.md)
- [A second reading of the tests that came with release 0.4.0](runs/release-second-reading.md)
- [Runs of the national fleet](runs/national.md)
- [An outside check of quiet depots, depots' own lists and richer queries](runs/outside-check-of-the-growth.md)
- [Planted bugs, before release 0.4.0](runs/planted-bugs.md)
- [Older bugs and field inputs, tried on 0.4](runs/older-bugs-and-field-inputs.md)
- [The last sweep of new seeds for 0.4](runs/seeds-of-0.4.md)
- [The long harsh runs of 0.4](runs/long-harsh-runs-of-0.4.md)
- [Garbling what 0.4 reads](runs/garbled-bytes.md)
- [The outside check of 0.4](runs/outside-check-of-0.4.md)
- [A newcomer's trial of the documents](runs/newcomer.md)
- [Upgrading to release 0.4.0, and installing it](runs/release-0.4.0-trials.md)
- [The first fixes for 0.5, and their second readings](runs/first-fixes-of-0.5.md)
- [The fixes of 0.5 that changed the protocol](runs/protocol-fixes-of-0.5.md)
- [Fixes of histories, labels and starvation for 0.5](runs/later-fixes-of-0.5.md)
- [The last fixes of 0.5, and the regressions that they brought](runs/last-fixes-of-0.5.md)
- [The last check of 0.5](runs/last-check-of-0.5.md)
- [The harsh run at 40 hubs, on a busy machine](runs/the-harsh-run-of-0.6.md), and [what its violations were](runs/the-harsh-run-traced.md)
- [A review of upgrades and going back](runs/review-of-going-back.md), and [one of its fixes](runs/review-of-editions.md)
- [A second reading of the redraw, the single build and the checker's one history](runs/review-of-the-redraw.md)
- [A second reading of the limits, closed issues and changed tests of 0.6](runs/review-of-the-redesigns-of-0.6.md)
- [Messages through moves and crashes, with a real Mosquitto](runs/messages-through-moves-and-crashes.md)
- [An audit of the 25 known issues that intake's redesign was to close](runs/audit-of-the-front-doors-issues.md)
- [The first seeds after the redesigns of 0.6](runs/first-seeds-of-0.6.md)
- [A newcomer installs and upgrades to 0.6.0](runs/a-newcomer-tries-0.6.md)
- [The outside tests of 0.7](runs/outside-tests-of-0.7.md)

## Terms

| Term | Meaning |
|---|---|
| Coldway | The cold-chain network that sets our size: 60,000 sensors, 1,500 depots, 40 hubs and 300 queries. |
| Depot, hub, root | A depot logs its sensors' readings, a hub merges its depots' reports, and the roots keep the answers. |
| Home, fallback, guest | A depot normally reports to its home hub. When it has moved to a fallback hub, it is a guest there. |
| Beat | The 2 s period at which depots and hubs report. |
| Cell | One group of one query. |
| Layout, measure | A layout is the list of values that one depot must compute, and each of those is a measure. It travels in the depot's *configuration*, with its tokens. |
| Allowance, grant, slice | A query's bound is an allowance of error. The root grants parts of it to hubs, and a depot's part is its slice. |
| Cursor, coverage | A cursor is a place in a depot's log. Coverage is the time up to which an answer includes that depot's readings. |
| Cohort, orphan | A cohort is the depots whose values the root holds as one sum. An orphan is a cohort that no hub speaks for. |
| Lookup, welcome, adoption | A hub looks a new depot up at the root, welcomes it with a cursor, and then adopts its values into its own cohort. |
| Opening | A depot's first message after a welcome, with its values at that cursor. |
| Parking | Splitting an absent depot's values off from its hub's cohort. |
| Sync | The root's copy of a cohort, sent to its hub. (Said of a disk, it has its usual meaning.) |
| Ceiling | All that the root is told of a depot's maximum that is far from the top: a value that it is not above. |
| Held row | A row that stays at its last value and coverage, because a newer one cannot be proved to be within its bound. |
| Model, mixer | The compression state of a link, and the part of it that combines several predictions of the next bit. |
| Ingress, share, uplink | Ingress is the bytes that hubs send to roots. Share is that as a part of the raw readings' volume, and its limit is 2%. Uplink is a depot's cellular traffic. |
| Lag, recovery | Lag is how old coverage is. Recovery is how long answers take to become current again after a fault. |
| The contract, promise 6 | The contract is [what users may rely on](../docs/api.md). Of [the promises](../PROMISES.md), the sixth is progress: after 30 s with a path to a root, a depot is not stale unless its hub is named as `throttled`. |
| `calm`, `storm`, `thrash`, `flood`, `reparent`, `blackhole`, `failover`, `chaos` | [The lab's scenarios](../docs/lab.md). |

# Bugs, by the decision that each amends

The sorting is model-labelled, from the titles. A bug that touches several decisions is under one.

## a-depots-own-list

[A depot's own list, notes and siren](../a-depots-own-list.md)

- [A depot said that nobody had an excursion that the control room had](depot-says-that-nobody-has-an-excursion.md)
- [An edit of a rule gave an all-clear, if the depot's log was ahead](edit-clears-the-siren-of-a-log-that-is-ahead.md)
- [A healthy depot said that it was cut off](healthy-depot-said-it-was-cut-off.md)
- [A depot's own list missed late readings that were offered](a-depots-list-missed-offered-readings.md)
- [A late all clear replaced the siren's retained message](late-all-clear-at-the-broker.md)
- [A late all clear silenced a siren's webhook](late-all-clear-at-the-webhook.md)
- [A mass thaw hung a large depot](mass-thaw-hung-a-depot.md)
- [Editing a rule stopped the siren until a logger's next upload](rule-edit-clears-a-loggers-siren.md)
- [The siren's connection erased the broker's queue](sirens-connection-erased-the-queue.md)
- [A broker without MQTT 5 dropped the siren's message unnoticed](sirens-message-dropped-under-mqtt-3.md)
- [A broker dropped the siren's message, and nobody was told](sirens-message-dropped-unnoticed.md)
- [After a boot with a slow clock, an old note hushed a new thaw](slow-clock-and-the-siren.md)
- [A cut-off depot that boots with a slow clock sounds its siren late](slow-clock-silences-the-siren.md)
- [Every request to a slow siren was cancelled](slow-siren-always-cancelled.md)

## alarms

[Missing data must not clear an alarm](../alarms.md)

- [Alarms that cleared falsely, never came, or never cleared](alarms-cleared-or-never-came.md)
- [An alarm above 1 and below 5 was saved](an-alarm-that-every-value-breaches.md)
- [A breach in a window that is too old to be kept raises no alarm](breach-too-old-to-keep.md)
- [An alarm that could not clear hid its row's next breach](breach-under-an-alarm-that-cannot-clear.md)
- [An alarm on a `CASE` with no `ELSE` never cleared, and hid the next breach](case-alarm-hides-the-next-breach.md)
- [An alarm on a distinct count or a computed sum waits for its window's end](distinct-count-alarm-waits-for-its-window.md)
- [`count(DISTINCT)` rang for the hour before its sensors existed](distinct-count-rings-before-its-sensors-existed.md)
- [Editing a sliding query cleared its alarm](edit-cleared-a-sliding-alarm.md)
- [After an edit of a sliding query, its old alarm hid a new breach](edited-sliding-alarm-hid-a-breach.md)
- [An alarm on `sum(elapsed)` waited for its window's end](elapsed-alarm-waits-for-its-window.md)
- [A new column that was empty resolved a standing breach](empty-label-joins-two-alerts.md)
- [A row that went from one limit to the other paged nobody](from-one-limit-to-the-other.md)
- [After a restore, a row's next breach paged nobody](leftover-alert-hides-a-breach.md)
- [Quiet depots and a very large query stopped every alarm](quiet-depots-stopped-every-alarm.md)
- [A change of `GROUP BY` cleared an alarm with no current data](regrouping-cleared-an-alarm.md)
- [A retirement raised a sliding alarm again](retirement-raised-a-sliding-alarm-again.md)
- [A sliding row's breach was never raised if its last sensor had left](sliding-breach-of-a-group-that-has-left.md)
- [A standing alarm hid the next trouble](standing-alarm-hid-the-next.md)
- [A depot that had never reported let an alarm hide its row's next breach](unheard-depot-hid-a-breach.md)

## archive

[A second copy of every reading](../archive.md)

- [The simulator called a slow backlog lost](a-slow-backlog-is-called-lost.md)
- [An archive that was begun again between two writes got no fleet](archive-begun-again-between-writes.md)
- [Hubs archived to the wrong place, or to none, and nothing said so](archive-identity.md)
- [Two faults of the record that are still open](archive-left-open.md)
- [A merge went on while the archive was moved, and a report left out a long name](archive-moves-and-long-names.md)
- [What the archive assumed of S3, wrongly](assumptions-about-s3.md)
- [One depot's key could plant an object that killed every hub](depot-key-poisons-archive.md)
- [Hubs wrote no markers in an archive that was begun again](markers-in-a-new-archive.md)
- [A hub with a mistyped archive could decide for a new network](mistyped-archive-stores-first.md)
- [A new archive waited for a hub, and did not say so](new-archive-waits-unnamed.md)
- [No alarm named a depot's wait for the archive](no-alarm-named-a-wait-for-the-archive.md)
- [A hub of release 0.2.0 can store in another archive, and is believed](older-hub-stores-elsewhere.md)
- [One hub could choose the network's archive](one-hub-names-the-archive.md)
- [The archive took any reply for success, and some errors for absence](proxys-page-passes-for-an-object.md)
- [The report, the record and the history showed missing readings as a clean record](record-claims-too-much.md)
- [The record of a network that was founded anew passed for the backup's](record-of-another-network.md)
- [Any hub can replace any depot's record in the archive](thief-rewrites-the-archive.md)
- [`log verify` called a log sound whose end was gone](verify-missed-a-lost-end.md)
- [`archive verify` called a sound archive damaged if a depot started meanwhile](verify-raced-a-new-depot.md)

## archive-from-the-copy

[Hubs archive from their own copy](../archive-from-the-copy.md)

- [A destroyed depot's copied readings were never archived if its hub restarted](dead-depots-copy-never-archived.md)
- [An image did not fill the archive with readings that had been logged again](image-leaves-a-hole-in-the-archive.md)
- [The last batch that was copied before a hole was not archived](last-copied-batch-before-a-hole-was-not-archived.md)

## asking-the-archive

[Asking the archive costs little more than decoding it](../asking-the-archive.md)

- [`ask` did not name a moved sensor's cut-off depot](ask-silent-on-a-moved-sensors-depot.md)
- [A label could be a formula, or take another column's name](labels-as-formulas-and-twin-columns.md)
- [Exporting the next local month deleted the end of the last](next-months-export-deleted-rows.md)
- [The archive's readers did not name pending readings that came over a week late](pending-readings-over-a-week-late-unnamed.md)
- [No reader said that readings were pending](readers-silent-on-pending-readings.md)
- [`rules test` invented an excursion between two uploads](rules-test-invented-a-loggers-excursion.md)
- [`rules test` lost a run to one late reading after a relabel](rules-test-lost-a-run-to-a-late-reading.md)
- [`rules test` left a relabelled run open, and shortened one at a depot that was off](rules-test-misplaced-a-runs-ends.md)

## catalog-history

[The catalog never goes back](../catalog-history.md)

- [After a restore, readings count under another text of a column that came back](column-came-back-with-other-texts.md)
- [The remedy for a held depot loses readings and notes](held-depots-remedy-loses-readings.md)
- [A hub named `r1` made `up` found the network again](hub-named-like-a-root-refounds-the-network.md)
- [A hub's late answer made restored roots wait for ever](late-history-passes-for-a-parted-one.md)
- [Making a token again drops a hub's changes of fleet and rule](remade-token-drops-a-hubs-changes.md)
- [A restore revived revoked tokens, keys and used invitations](restore-revives-revoked.md)
- [A revival drops the changes of a hub that was given up](revival-drops-a-hubs-changes.md)
- [A revoked token works at a restored root that missed its revocation](stale-history-revives-a-token.md)
- [`tiertrack status` gave only a 503 while answers waited](status-gives-only-a-503.md)

## changing-queries

[What a change of queries costs a depot](../changing-queries.md)

- [A large depot's config was refused as malformed](config-refused-as-malformed.md)
- [The root accepted queries, rules and fleets that a depot could not take](large-layout-strands-depot.md)
- [Swapping two conditions inside an aggregate erased its windows](reordered-conditions-erase-windows.md)
- [Changing an alarm's limit on the page erased the query's windows](rewording-erased-windows.md)

## checker

[A checker that shares nothing with the system](../checker.md)

- [The lab's checker cut off a depot's truth after an old copy and a restore](checker-cut-a-depots-truth.md)
- [The lab's checker refused a depot's older note](checker-refused-a-depots-older-note.md)
- [The lab judged a record that lacked depots' logs](lab-judged-a-record-without-its-logs.md)
- [The lab's judges let faults pass, and blamed the product for their own](lenient-checker.md)

## clones-take-turns

[Clones take turns](../clones-take-turns.md)

- [A copy took the place of a depot that was connected](copy-displaces-connected-depot.md)
- [A brief copy caused a reset just after the roots had restarted](copy-gets-in-after-the-roots-restart.md)
- [A depot that restarted twice was named as copied](dead-process-named-as-a-copy.md)
- [A displaced depot's excursions were not marked as cut, or were false, or were missing](excursions-of-a-displaced-depot.md)
- [A depot was taken for its own copy, or was kept out by a copy that did not report](hub-speaks-for-the-wrong-process.md)
- [Word that had waited for budget kept a depot out, with no hub named](late-word-of-a-dead-holder.md)
- [A depot was shut out for an hour after its copy had been switched off](original-shut-out-for-an-hour.md)

## conditional-edits

[Edits of queries and rules that cannot undo a colleague's](../conditional-edits.md)

- [`fleet apply` marked a stale folder as current](fleet-apply-vouches-for-a-colleagues-edit.md)

## control-room-page

[A page that cannot look current when it is not](../control-room-page.md)

- [The page gave no hint of earlier windows](page-hides-earlier-windows.md)
- [The page showed old data as live, or stayed grey](page-not-live.md)

## correcting-a-fleet

[Relabelling and moving sensors](../correcting-a-fleet.md)

- [A large percentile refuses a revival for every query](a-large-percentile-refuses-a-revival.md)
- [A query that was newer than a retirement left out readings that counted later](newer-query-left-out-a-retired-sensor.md)
- [A column that a PATCH brought back kept its old text](patch-brings-back-a-depots-old-label.md)
- [A quiet depot that was cut off backdated a change of the fleet](quiet-depot-backdates-a-fleet-change.md)
- [Rows misstated their sources](rows-misstated-their-sources.md)

## damaged-logs

[A log with damaged or trimmed readings](../damaged-logs.md)

- [An offered reading was logged inside a range that was listed as lost](an-offered-reading-was-logged-in-a-lost-range.md)
- [Damage around a lost range reset a depot much later](damage-around-a-lost-range.md)
- [Damage at the end of the log was not listed](damage-at-the-end-unlisted.md)
- [Damage that began at a covered seal hid a loss](damage-from-a-covered-seal.md)
- [A log that was shortened with its mirror lost readings unseen](damage-shortened-log.md)
- [Damage to a segment and to its mirror](damage-to-both-copies.md)
- [Wide damage to an old segment cost all its readings](damage-to-old-segments.md)
- [Damage to recent readings cost intact ones, and changed answers](damage-to-recent-readings.md)
- [Damage at the end of the log left readings in two segments](damaged-end-doubled-readings.md)
- [A depot with a damaged last segment does not start on a full disk](damaged-segment-needs-room.md)
- [Log that had been fetched again was listed as lost](fetched-log-listed-as-lost.md)
- [Junk after the end of a mirror is listed as lost](junk-after-a-mirror.md)
- [A moment of read errors made a depot give up a log that was whole](read-errors-discard-a-log.md)
- [A short last segment and a damaged mirror lost readings in silence](short-segment-and-damaged-mirror.md)

## damaged-roots

[A root whose bytes are wrong](../damaged-roots.md)

- [The test of a root whose state differs raced an adoption](differing-root-test-raced-an-adoption.md)
- [Failed syncs made roots set sound data aside](failed-syncs-discard-roots-data.md)
- [A pause during one digest put off the roots' comparisons for fifty times as long](pause-puts-off-comparisons.md)
- [A rebuilt root answered, and showed as a voter, before the group could lose another](rebuilt-root-looked-whole-too-early.md)
- [A root with a disk from before a rebuild never rejoined](replaced-root-never-rejoins.md)
- [A restarted root fell silent long after it was ready](restarted-root-goes-silent.md)
- [Three ways for a root to forget a write unnoticed](root-lost-writes.md)

## dating-before-intake

[Choices that must come out the same when a request is sent again](../dating-before-intake.md)

- [A LoRaWAN frame counts twice if its sensor moves between its two hearings](a-frame-counts-twice-if-its-sensor-moves-between-its-hearings.md)
- [Changed values counted twice when their sensor came back to a depot](changed-values-counted-twice-when-a-sensor-returned.md)
- [After a lost disk, a door's change was dropped](doors-change-dropped-after-a-lost-disk.md)
- [A LoRaWAN frame whose count was left out as zero counted twice](frame-zero-counted-twice.md)
- [A restart forgot rejections, and MQTT filters](intake-forgot-at-a-restart.md)
- [A live message can cost a new sensor its kept changed values](kept-changed-values-are-rejected.md)
- [Kept changes under one time counted twice if they were sent again](kept-changes-counted-twice-if-sent-again.md)
- [A repeated frame counted twice at a depot that had not heard of its move](kept-frame-counted-twice.md)
- [Kept messages without times were dated out of order, or so far ahead that they were rejected](kept-messages-were-dated-out-of-order-or-too-far-ahead.md)
- [Kept readings of requests with keys fell on each other's times](keyed-kept-readings-shared-times.md)
- [A kill during a long queue lost a door's changed value](long-batch-pushed-out-a-changes-note.md)
- [A LoRaWAN frame that was delivered twice counted twice](lorawan-frame-counted-twice.md)
- [A broker's repeats counted twice once another of their fields had become a sensor](repeat-after-a-new-sensor.md)
- [A frame's second hearing counted when it was sent again to a new disk](resent-frame-counted-after-a-lost-disk.md)
- [A LoRaWAN repeat counted when it was sent again](resent-lorawan-repeat.md)
- [A slow clock had a changed value rejected](slow-clock-rejected-a-change.md)
- [A frame count that never rose hid an open door](stuck-frame-count-hid-an-open-door.md)
- [A long MQTT queue without times was dated so far ahead that it was rejected](untimed-queue-dated-ahead.md)

## defrosts

[Defrosts](../defrosts.md)

- [A depot showed a cut excursion as explained, and the roots did not](a-depot-explains-what-its-rule-has-left.md)
- [The defrost of a logger that uploads in batches paged](a-loggers-defrost-paged.md)
- [Defrosts paged at a depot whose clock had once been fast](defrosts-paged-after-a-fast-clock.md)
- [After an edit of its rule, a refuted defrost still explained an excursion](edit-freezes-an-explanation.md)
- [A defrost can page just after a rebuild](explanation-missing-after-a-rebuild.md)
- [A fast probe's defrost never ended](fast-probes-defrost-never-ended.md)
- [A defrost of a probe's former unit explained its excursions](former-units-defrost-explains-an-excursion.md)
- [An old rule's defrost hid a run of the rule in force](old-rule-explains-the-new-rules-run.md)
- [A second spell kept an excursion explained, once both starts had left the log](second-trimmed-spell-prolonged-the-first.md)
- [A defrost pages if its unit's clock is slow](slow-units-defrost-pages.md)

## departures

[Taking one depot's values out of a sum](../departures.md)

- [A retired depot that turned up made a settled row inexact](a-retired-depot-unsettled-a-row.md)
- [A break or a retirement waits for absent neighbours](break-waits-for-absent-neighbours.md)
- [A depot with a new disk waited for ever for an absent neighbour](lost-disk-waits-for-neighbours.md)
- [A retired depot's last window does not settle if no hub has its log](retired-depots-window-has-no-exact-value.md)
- [Retiring a depot said that nothing was read in a window that its lost disk had read into](retirement-settled-a-window-in-doubt.md)

## depot-log

[The depot's log: one sync a batch, and no index](../depot-log.md)

- [A dead sensor kept its depot's log from being trimmed](dead-sensor-pins-the-log.md)
- [A depot of 65,535 sensors panicked the root, and itself](full-depot-panics.md)
- [A full disk that copies on write could lose acknowledged batches at a start](full-disk-and-a-crash.md)
- [A depot with a full disk was stale](full-disk-is-stale.md)
- [Three things that a full disk still got wrong](full-disk-leftovers.md)
- [A full disk could not take a new config](full-disk-refuses-configs.md)
- [Uploaded history was not trimmed once a long window had begun](history-not-trimmed-after-the-hour.md)
- [A hub's journal doubled at each start](journal-doubles-at-each-start.md)
- [A full depot is stale if it must rebase or save a note](no-room-for-a-rebase.md)
- [A member that was stopped as it started went on opening its files](stopped-member-kept-its-files.md)
- [A depot that was upgraded on a full disk stayed stale](upgraded-on-a-full-disk.md)

## dividing-allowances

[Dividing allowances](../dividing-allowances.md)

- [After a fix, hubs lent their depots nothing](hubs-lent-nothing.md)

## excursions

[Excursions travel as events between cursors](../excursions.md)

- [A log that is ahead stretches cut excursions](a-log-that-is-ahead-stretches-cut-excursions.md)
- [A change of fleet marked an ended excursion as cut](a-repeated-event-cuts-the-excursion-before.md)
- [A depot that is retired in an outage and brought back can miss an excursion](bring-back-misses-an-excursion.md)
- [An excursion could stay open when its sensor started afresh](excursion-left-open-at-a-fresh-start.md)
- [Excursions were shown as milder than they were, and a draft as cheaper](excursion-shown-milder.md)
- [An excursion had an extreme from before its start](extreme-from-before-the-start.md)
- [A depot that had been told to hold told of no new excursion](held-depot-told-of-no-excursion.md)
- [Late readings made the next page skip excursions](late-readings-make-the-next-page-skip-excursions.md)
- [An old image's warm readings are in no excursion, if a relabel has cut a run](old-images-warm-run-is-not-listed.md)
- [A retired sensor's breach paged again after a week](retired-sensor-paged-every-week.md)
- [A sensor that is brought back pages for its absence](returned-sensor-pages-for-its-absence.md)
- [A sensor's history jumped over what another disk had counted](run-across-another-disks-readings.md)
- [Restored roots had a run open under two versions of its rule](run-open-under-two-versions.md)
- [A run that a late reading splits off is not listed, if it is dated after a cut](run-split-off-after-a-cut.md)
- [A second limit paged again for groups that had left](second-limit-paged-for-retired-sensors.md)

## fetching

[Fetching a log back](../fetching.md)

- [A lost disk's last report stayed uncounted on a hub](last-report-stays-on-a-hub.md)
- [After a new query, a lost disk made a break](new-query-outdates-totals.md)
- [Hubs dropped the only totals that a depot could be rebuilt from](totals-expire-at-hubs.md)

## done-with-a-window

[When a depot is done with a window](../done-with-a-window.md)

- [Owed windows settled as empty while their depot's log was ahead](owed-windows-settled-empty-under-a-log-ahead.md)
- [Owed windows settled without a sensor that had left during the outage](owed-windows-settled-without-a-sensor-that-had-left.md)
- [A new query's past settled without a sensor that had left](past-settled-without-a-sensor-that-had-left.md)
- [The stump of an owed window raised a false critical alarm](stump-of-an-owed-window-paged.md)
- [A depot that came back into a row unsettled every window since it had left](returning-depot-unsettled-the-past.md)
- [A debt unsettled windows from before its depot joined the row](debt-unsettled-windows-from-before-a-depot-joined.md)
- [A row settled when the roots' time was set, and was open again a tick later](stale-tick-unsettled-a-row.md)
- [`count(DISTINCT label)` lost `previous` at a relabel](distinct-count-lost-previous-at-a-relabel.md)
- [A relabel read the open month again, which stalled a depot or broke it](relabel-read-the-open-month-again.md)

## filling-in-the-past

[A new query's past rides on ordinary reports, with a hub's depots in step](../filling-in-the-past.md)

- [A new query's past had only part of a retired depot's readings, for good](past-had-half-of-a-retired-depot.md)
- [One short outage of the archive spoiled the past of every later query](one-archive-outage-spoiled-every-later-past.md)
- [A new query's past counted twice, or not at all](past-twice-or-not-at-all.md)
- [A new query's oldest windows had no rows until they were filled in](a-new-querys-oldest-windows-had-no-rows.md)
- [A new query's past was paid for as if every window had an entry](past-paid-for-empty-windows.md)

## fleet-files

[Fleet files as spreadsheets save them](../fleet-files.md)

- [A joined file's second header was read as a row, and swapped labels](a-joined-file-swapped-labels.md)
- [A second header row became a depot](a-second-header-became-a-depot.md)
- [A period of `1M` kept a network of 0.4.0 from starting](a-slip-in-the-fleet-kept-a-network-from-starting.md)
- [A date without dashes was read as 1970](date-without-dashes-read-as-1970.md)
- [A hub's address of over 300 bytes left its depots stale](long-hub-address-strands-its-depots.md)
- [A period of `5M` was five months](period-in-capitals-is-read-as-months.md)
- [A stray quote in line protocol cost every line behind it](stray-quote.md)
- [A missing quote in `sensors.csv` merged two sensors](unclosed-quote-swallows-the-next-sensor.md)
- [Files that could not be reached were taken for absent](unreachable-files-taken-for-absent.md)

## fleet-in-the-archive

[Which labels a report goes by](../fleet-in-the-archive.md)

- [A reading from before a break was archived under a later fleet](empty-piece-took-a-later-fleet.md)
- [An archive that is started again after a loss does not get the fleet](new-archive-lacks-the-fleet.md)
- [A new column left a moved sensor's past out of its customer's report](new-column-left-out-a-moved-sensors-past.md)
- [Adding or renaming a column changed what the archive said of the past](new-column-rewrote-the-archives-past.md)
- [No reader noticed that the newest change of fleet was missing](newest-change-of-fleet-missing.md)
- [Objects that 0.4.0 archived with pending readings were read as damaged](objects-of-0.4.0-read-as-renamed.md)
- [`record` names another fleet than an old image's receipt](record-names-another-fleet-than-the-receipt.md)
- [After a hole, a new founding called a depot's whole past lost](refounding-called-an-archived-past-lost.md)
- [A report misread the fleet's columns, and listed other depots' excursions](report-misread-the-fleet.md)
- [After an upgrade was undone and done again, the archive had the first one's labels](second-upgrade-kept-the-first-ones-labels.md)
- [A test asked restored roots for a history too soon](test-asked-for-a-history-before-moves-were-stored.md)
- [`archive verify` passed an archive that had lost its moves](verify-missed-a-move.md)

## freshness-after-an-election

[Proving that a depot is fresh after an election](../freshness-after-an-election.md)

- [One stall of the disk held up an election for 5 s](one-stall-holds-up-an-election.md)
- [A depot that restarts during an election is stale too soon](restart-during-an-election.md)
- [One answer just after an election showed half the depots as stale](stale-just-after-an-election.md)

## handing-over

[What a retired depot hands over](../handing-over.md)

- [A depot that had been upgraded once would not have waited for its hubs the next time](a-depots-mark-of-taking-over-outlived-its-release.md)
- [A retired depot was let go while it asked for a place, and never handed over its last readings](a-retired-depot-was-let-go-while-it-asked-for-a-place.md)
- [A depot that was brought back was said to have lost its disk](alarm-for-a-depot-that-is-brought-back.md)
- [Closing a depot in one change lost its last readings](closing-a-depot-in-one-change.md)
- [A depot that was retired together with its hub never heard of it](depot-retired-with-its-hub.md)
- [Adding a depot unsettles the windows from before it](new-depot-unsettles-the-past.md)
- [A retired depot handed over its readings, but not its notes or the rest of its runs](retired-depot-keeps-notes-and-runs.md)
- [A retired depot that turns up raises an old alarm again (open)](retired-depot-pages-again.md)
- [A retired depot's late readings vanished unlisted](retired-depots-late-readings.md)
- [A retired depot's pending readings had no owner](retired-depots-pending-readings.md)
- [A depot that was retired twice while it was away did not archive its last readings](retired-twice-while-away.md)
- [What a depot logged while it was away and retired was dropped in silence](retired-while-away.md)
- [A retired depot's last readings were never archived](retirement-strands-unarchived.md)

## holes

[Covered log that nobody holds](../holes.md)

- [Damage to a late reading made a break, though hubs had it](a-damaged-late-reading-makes-a-break.md)
- [A depot with a new key and an empty disk waited for every hub, if its log had a break](a-depot-with-a-new-key-waits-for-a-hub-that-it-does-not-need.md)
- [Readings that were lost behind the root's cursor were not listed](a-loss-behind-the-cursor-is-not-listed.md)
- [A loss was listed for a reading that a branch gave back](a-loss-that-a-branch-gave-back.md)
- [An old image's last batch went into the hole that followed it](an-images-last-batch-goes-into-a-hole.md)
- [A depot with several holes is stale for over 30 s](each-hole-takes-its-own-rounds.md)
- [An empty disk takes no readings while any hub is awaited](empty-disk-waits-for-every-hub.md)
- [An error at a hub's disk or the archive passed for "has nothing"](holders-error-passes-for-a-hole.md)
- [A large depot's rebuild called the rest of its hour a hole](large-depots-false-hole.md)
- [A look back read late readings from before a break](look-back-crosses-a-break.md)
- [A report had a depot's lost time on record, if another depot's loss enclosed it](loss-inside-another-depots-loss.md)
- [A node that was given a new key is not awaited](new-key-was-not-awaited.md)
- [A row can be held for good after a hole](row-held-for-good.md)
- [A hub that was down was taken to hold nothing](silent-hub-taken-to-hold-nothing.md)
- [A damaged depot is stale for a while after its archive is back](stale-after-the-archive-is-back.md)
- [Trimming hid the hole before a break](trimming-hides-a-hole.md)

## hostile-messages

[Messages from a stolen key](../hostile-messages.md)

- [One depot's key could erase every other depot's excursions](depot-key-erases-excursions.md)
- [One depot's key could stall every hub](depot-key-stalls-every-hub.md)
- [Forged messages, hostile MQTT and bad batches](hostile-input-tried.md)
- [A `send` token can fill a depot's disk, and grow the archive without bound](thief-floods-a-depot.md)
- [A false report makes a hole for good, or claims a copy that was never made](thief-reports-falsely.md)
- [What a thief can still do, and why](what-a-thief-can-still-do.md)
- [What a thief can still do, though the roots sign what goes down](what-signatures-leave-to-a-thief.md)

## hub-copy

[How a hub waits for its disk, and finds what it lacks](../hub-copy.md)

- [Counted readings were in no archive after four disk faults](the-last-copy-waited-behind-refills.md)
- [A hub did not learn that it had become a depot's home](a-hub-does-not-learn-that-it-is-home.md)
- [`copied_to` covered records that a hub lacked](copied-to-covers-what-a-hub-lacks.md)
- [`copied_to` trails while the second disk is slow or far away](copied-to-trails-a-slow-disk.md)
- [A large depot was never copied or archived](large-depot-never-copied.md)
- [A report that reached only its hub hid a lost disk after a restore](report-to-the-hub-alone.md)

## joining-and-renewal

[Joining and renewal](../joining-and-renewal.md)

- [Short-lived certificates expired while they waited for budget](certificates-expire-in-the-queue.md)
- [A node with a damaged TLS file looked ready](damaged-tls-file.md)
- [`deploy` brought back an issuer that had been replaced](deploy-brought-back-an-issuer.md)
- [A thief's link outlived the authority that let it in](link-outlived-its-authority.md)
- [Replacing the authority by the guide stopped renewals](new-authority-stopped-renewals.md)
- [Replacing the authority did not shut out a stolen issuer](stolen-issuer-is-renewed.md)

## keys-in-the-log

[Keys in the log](../keys-in-the-log.md)

- [A request with a key counted again after a lost disk](key-lost-with-its-disk.md)
- [A request with a key counts again where its key is out of reach](key-out-of-reach-counts-again.md)
- [A request with a key counted twice if its mapping changed between two tries](keyed-retry-after-a-change-of-mapping.md)
- [Messages were lost or doubled through two moves, or two disks](messages-through-two-moves-or-two-disks.md)
- [A new disk never learned keys that were over a day old](new-disk-never-learned-older-keys.md)

## knowing-that-an-alert-paged

[Knowing that an alert has paged](../knowing-that-an-alert-paged.md)

- [A member of an Alertmanager cluster kept an ended alert for a week](cluster-member-misses-an-end.md)
- [In a cluster, an alert counted as paged while its only receiver was down](cluster-member-waits-for-its-peers.md)
- [Late excursions and ended windows paged nobody, and old excursions paged again](late-alerts-paged-nobody.md)
- [A `--page-url` with no scheme stopped every excursion from paging](page-url-without-a-scheme.md)
- [An alert that was soon over paged nobody if its receiver was down](receiver-down-while-alert-fires.md)
- [With short timers, an alert counted as paged while its receiver hung](receiver-hangs-with-short-timers.md)
- [A redirect in front of Alertmanager lost every page](redirect-loses-pages.md)
- [A restart of the roots paged old excursions again](restart-pages-old-excursions.md)
- [Of two Alertmanagers at one address, one could be down with no alarm](two-alertmanagers-at-one-address.md)
- [`undelivered` stood after Alertmanager was back](undelivered-never-cleared.md)

## late-readings

[Readings that come late](../late-readings.md)

- [One depot's history made the others stale](history-stales-others.md)
- [A shuffled month of back-fill makes its depot stale under the least limit](shuffled-month-stales-its-depot.md)
- [A depot acknowledged batches that no hub would take](wide-batch-shuts-depot-out.md)

## late-windows

[Judging every window, however late](../late-windows.md)

- [A depot's slow clock made hours-old readings pass for current](slow-clock-hid-a-gateway-that-was-behind.md)
- [An outage hid a sliding row's breach](outage-hid-a-sliding-rows-breach.md)
- [A `too_late` that stood hid the next missed breach](standing-too-late-hid-the-next-breach.md)
- [An edited query missed late breaches](edited-query-misses-late-breaches.md)
- [Late readings raised no alarm on `mkt`](late-readings-raised-no-alarm-on-mkt.md)
- [A late upload that was lost was not flagged at its own time](late-upload-lost.md)
- [A reading just behind a sliding mean of one window raised nothing](reading-just-behind-a-sliding-mean.md)
- [A reading just behind a sliding row raised nothing](reading-just-behind-a-sliding-row.md)
- [`too_late` was raised for the first window of a sliding row, with nothing late](too-late-can-be-raised-with-nothing-late.md)

## looking-back

[Looking back without stopping](../looking-back.md)

- [A preview after a restore missed one excursion, and made up another](preview-after-a-restore.md)
- [A preview assumed what the roots had listed](preview-assumes-what-is-listed.md)
- [A new query's `for` waits for a rule's look back](query-waits-for-a-rules-look-back.md)
- [A run from before a new rule is listed late](run-listed-late-after-a-slow-look-back.md)

## mappings-and-rejections

[Reading gateways' messages, and showing what was refused](../mappings-and-rejections.md)

- [A comment swallowed a body of line protocol whose lines end in carriage returns](a-comment-swallowed-lines-that-end-in-carriage-returns.md)
- [A line's temperature was dropped whenever its battery came with it](battery-dropped-its-lines-temperature.md)
- [One busy device that the depot lacked held back all its MQTT readings](busy-unused-device-held-back-all-readings.md)
- [A byte order mark locked a sensor out](byte-order-mark-locked-out-a-sensor.md)
- [A field that a mapping named, and that its `*` matched too, was logged twice](field-named-and-matched.md)
- [Line protocol rejected floats such as `.5`](floats-with-a-bare-point.md)
- [A request of 3 KB could kill a depot](line-protocol-memory-bomb.md)
- [The guide's own mapping counted a door as its fridge](mapping-made-a-door-its-fridge.md)
- [A depot answered 429 after it had logged a batch](refused-after-logging.md)
- [A mapping read only the last of two equal field keys](repeated-field-key-in-a-mapped-line.md)
- [Of two probes under one JSON key, the first vanished](repeated-json-key.md)
- [Home Assistant's setpoint counted as the temperature](setpoint-counted-as-temperature.md)
- [A simulated uplink counted as a reading](simulated-uplink-counted.md)
- [A mapping's `unless` missed a number that was written as a float](unless-missed-a-float.md)
- [`unless = 1.1` passed over the tag `1.10`](unless-took-one-tag-for-another.md)
- [An unrelated mapping let a second series take a sensor](unrelated-mapping-freed-a-sensor.md)
- [Lines without a timestamp in one request shared a time](untimed-lines-share-a-time.md)
- [A mapping with a wide topic swallowed the depot's own JSON](wide-mapping-swallowed-json.md)
- [`words` were ignored for a number](words-ignored-for-numbers.md)
- [A time that ended in `[UTC]` was read in the mapping's zone](zone-in-brackets-ignored.md)

## merging-histories

[Histories that have parted are merged](../merging-histories.md)

- [After a merge, a report showed a moved sensor's missing readings as 100% on record](merge-hid-a-gap.md)
- [Merging histories put a note on another rule's excursion, and revived an ended maintenance](merge-misplaces-a-note-or-a-maintenance.md)
- [A note makes the roots throw away a hub's changes](note-displaces-a-hubs-changes.md)

## moved-sensors

[Moving a sensor between depots](../moved-sensors.md)

- [A move counts readings that wait for the clock](a-move-counts-readings-that-wait-for-the-clock.md)
- [A moved reading counted twice, after a restore forgot a clone's release](a-release-that-a-restore-forgot.md)
- [A reading from a fast clock muted a moved sensor's siren](future-reading-mutes-a-moved-sensors-siren.md)
- [A moved sensor's readings counted twice after a restore](moved-reading-counts-twice-after-a-restore.md)
- [A once-moved logger's run is listed twice after an edit of its rule](once-moved-loggers-run-is-listed-twice.md)
- [The archive seemed to lack a reading after a restore](owed-reading-after-a-restore.md)
- [A moved logger's one upload invented an excursion](parcels-invented-an-excursion.md)
- [A move during an outage made up an excursion](passed-on-reading-ends-no-run.md)
- [Readings that were passed on took the labels of a later relabel](passed-on-readings-took-later-labels.md)
- [A run that a move held up escaped its rule](passed-on-run-escapes-its-rule.md)
- [A depot's queue was dropped in silence if its sensor had been moved or retired](queue-dropped-after-a-move.md)
- [Readings that were sent again were a gap, if their sensor was at other depots before and after](resent-readings-of-a-middle-stay.md)
- [A sensor's stay at a depot that is away was left out of its record](stay-at-a-depot-that-is-away.md)
- [A depot's key passed on false readings of any sensor that was once there](thief-passes-on-readings.md)

## mqtt-copies

[Telling a broker's copies from messages](../mqtt-copies.md)

- [A broker's crash can have its queue count twice](a-brokers-crash-can-count-its-queue-twice.md)
- [After Mosquitto restarted, messages that matched two filters were dropped](brokers-only-copy-dropped.md)
- [At a broker without MQTT 5, copies counted twice until the depot had noticed them](first-copies-counted-twice-without-mqtt-5.md)
- [MQTT readings that were held for a queue made live sensors silent](held-mqtt-readings-made-sensors-silent.md)
- [An MQTT backlog that was too wide for one batch was acknowledged and dropped](mqtt-backlog-too-wide.md)
- [A copy of a depot took half of its MQTT messages, unseen](mqtt-copy-takes-messages.md)
- [MQTT read topics that it should not, some twice, and some not at all](mqtt-filters.md)
- [A sensor's messages were rejected if they mixed QoS, or came with and without times](mqtt-mixed-messages.md)
- [One MQTT message without a time counted again and again](mqtt-untimed-message-repeated.md)
- [A queue that came slowly was cut short at a move](paced-queue-cut-short.md)
- [Queued copies counted twice after a lost disk](queued-copies-after-a-lost-disk.md)
- [One refused filter stopped all of a depot's MQTT readings](refused-filter-stopped-every-reading.md)
- [A new message under a reused packet id was taken for a repeat](reused-packet-id.md)
- [A broker's Server Keep Alive was ignored](server-keep-alive-ignored.md)
- [A second move had no wait of its own for the broker](a-second-move-had-no-wait-for-the-broker.md)
- [Two messages at one moment were taken for one](two-messages-at-one-moment.md)
- [Twins were sought only for what a broker had brought since the move](twins-were-sought-only-for-a-broker.md)
- [A message with two subscription ids was garbled](two-subscription-ids-garbled-a-message.md)
- [A message without a time counted at both depots of a move](untimed-message-counted-at-both-depots.md)

## network-time

[Only the roots' clocks decide the time](../network-time.md)

- [A minute with clocks ahead erased settled windows](clock-ahead-erases-windows.md)
- [The oracle missed a clock that was wrong between two ticks](clock-wrong-between-two-ticks.md)
- [Wrong clocks that are left, and why](clocks-that-cannot-be-told-apart.md)
- [Correcting a fast network time shut every running depot out](corrected-time-shuts-depots-out.md)
- [A depot's wrong clock refused or misdated good readings](depot-clock-refuses-readings.md)
- [A hub's key could put a depot's log ahead for good](hub-moves-a-log-ahead.md)
- [A log that was ahead ended windows before their time](log-ahead-ends-windows-early.md)
- [A slow clock that a depot and the roots share has true readings rejected](shared-slow-clock-rejects-readings.md)
- [An old outage of the roots could make the budget forget the last minute](standstill-made-up-twice.md)
- [A welcome without the time made a depot keep a clock that was days ahead](welcome-without-the-time.md)
- [A wrong date that lasted for weeks made things expire early](wrong-date-for-weeks.md)

## notes-on-excursions

[Every note on an excursion is kept](../notes-on-excursions.md)

- [A depot's note went to another excursion that had its id](a-depots-note-stays-on-an-old-id.md)
- [A note on an explained or held excursion stopped its later page](a-note-stopped-a-page-that-was-not-yet-due.md)
- [An `acknowledge` token could fill the roots' memory, and flush the audit log](acknowledge-token-bloats-roots.md)
- [A depot's note could miss its run](depots-note-misses-its-run.md)
- [A new rule dropped the run of a sensor that had just been relabelled](new-rule-drops-a-relabelled-sensors-run.md)
- [History paged if its sensor had just been relabelled](history-pages-after-a-relabel.md)
- [A rule that was put again corrected a part of an excursion that had gone out of date](rule-put-again-corrects-a-stale-excursion.md)
- [A note reached an export of excursions as a formula](export-leaves-a-formula-in-a-note.md)
- [A fast clock's note just after a defrost may not count](fast-clocks-note-after-a-defrost-may-not-count.md)
- [A fast clock dates a note after its maintenance](fast-clocks-note-stops-the-escalation.md)
- [A note answered more than its author had seen](late-note-stops-a-page.md)
- [A late reading voided the note on a repair](late-reading-voided-the-note-on-a-repair.md)
- [A note that a cut-off depot took on a moved sensor never reached its excursion](note-on-a-moved-sensor.md)
- [A depot's older note was listed as the last](older-note-listed-last.md)
- [The page dropped a note that had the words of an earlier one](page-drops-a-note-with-earlier-words.md)
- [A repeated note does not stop an escalation that falls due before its alert counts as paged](repeated-note-does-not-stop-an-early-escalation.md)
- [The words of an earlier note left an excursion waiting](same-words-left-an-excursion-waiting.md)
- [An unsent note is lost with its depot's disk](unsent-note-lost-with-its-disk.md)

## old-disks

[A root whose disk went back in time](../old-disks.md)

- [With one root down, a second that reboots stops the group](root-reboot-with-one-down.md)

## one-budget

[One budget, kept at the root](../one-budget.md)

- [A hub that waited for credit closed its link every 11 s](a-throttled-hub-drops-its-link.md)
- [The roots counted some bytes twice, and throttled hubs with the limit unused](bytes-counted-twice.md)
- [One depot's key could take the whole traffic limit](depot-key-takes-the-limit.md)
- [A `view` token could take ingress over the limit, and stop all reports](drill-down-breaks-limit.md)
- [A drill-down took over its 7 s](drill-down-overruns.md)
- [One message from a hub could make every depot stale, however long after a restore](false-minute-stops-the-network.md)
- [A hub that kept restarting broke the traffic limit](hub-restarts-break-limit.md)
- [A few minutes of overload stopped every report, for good](overload-stopped-every-report.md)
- [A hub that woke after a restore made every depot stale for 40 s](paused-hub-passes-off-an-old-minute.md)
- [A lone hub that had nothing left to dial with was not named as throttled](restarted-hub-saves-up-unnamed.md)
- [Restored roots counted credit that a hub had never spent](restored-roots-count-unspent-credit.md)
- [Restored roots keep to their backup's traffic limit](restored-roots-keep-their-backups-limit.md)
- [Restores in quick succession took ingress over the limit](restores-over-the-limit.md)
- [A fleet that has shrunk to one hub passes the limit under repeated faults](shrunken-fleet-passes-the-limit.md)
- [Stale depots, and a minute over the limit, in four seeds](stale-after-a-wait-for-budget.md)
- [The hard workload's depots are stale for minutes under unceasing faults](stale-under-unceasing-faults.md)
- [Three kinds of work starved while there was no budget to spare](starved-by-the-budget.md)
- [A stranger could make depots stale by asking to join](strangers-joins-make-depots-stale.md)
- [Depots were stale under `throttled` while the limit was not in use](throttled-below-three-quarters.md)
- [The Prometheus rule for traffic fired in healthy small fleets](traffic-rule-in-small-fleets.md)

## one-history-for-every-reader

[One history for every reader](../one-history-for-every-reader.md)

- [A log that is ahead hides an outage](a-log-that-is-ahead-hides-an-outage.md)
- [A depot's report left out a new logger, and misplaced a moved one](depot-report-misplaced-sensors.md)
- [`export readings` called a depot of 0.4.0 a root](export-calls-an-old-depot-a-root.md)
- [`tiertrack excursions --sensor S export` exported every sensor](export-ignored-its-filter.md)
- [An export was wrong about whether a moved sensor's readings were trimmed](export-of-a-moved-sensor-and-trimming.md)
- [Exports and histories left things out without saying so](exports-left-things-out.md)
- [Three exports did not say what they lacked](exports-silent-on-what-they-lack.md)
- [A report blamed a gap on other days' rejections](gap-blamed-on-other-days-rejections.md)
- [After a restore undid a move, a sensor's history was asked of the wrong depot](history-asked-the-wrong-depot.md)
- [A depot that uploaded history over a slow path was stale with budget to spare](history-on-a-slow-path.md)
- [A history skipped the archive if its depot was away and had yet to be archived](history-skipped-the-archive.md)
- [A root's `/latest` was cut short before it was filtered](latest-is-cut-short-before-it-is-filtered.md)
- [A depot with a long name was not doubted while it was away](long-named-depot-not-doubted.md)
- [A loss in a log that is ahead was shown at its log time](loss-in-a-log-that-is-ahead.md)
- [A report said "Excursions: 0" of a retired sensor, once its token's column was gone](report-denied-a-retired-sensors-excursions.md)
- [A report denied an upload that was not archived yet](report-denied-an-upload.md)
- [A report said "Excursions: 0" of one that its token could not see](report-denied-excursions-that-its-token-could-not-see.md)
- [After a restore, `report` said that there had been no excursion](report-denies-an-excursion-after-a-restore.md)
- [A report on ten days held three, with 100% on record](report-hid-days-uploaded-after-a-relabel.md)
- [A report did not mention rejected readings](report-silent-about-rejections.md)
- [After a move, the report went by the sensor's old depot](report-trusted-the-old-depot.md)

## one-judge

[One judge of health: the root decides moves](../one-judge.md)

- [A root that had once advertised an address could not move again](advertised-address-for-ever.md)
- [Depots that were called home one after another kept the first ones stale](called-home-one-after-another.md)
- [A depot forgot a hub that it had learned of, and was stale for good](depot-forgot-its-new-hub.md)
- [A home hub that answered and hung up kept its depots from every fallback](home-that-hangs-up.md)
- [A hub stayed on a link that the root did not hear, and told its depots that all was well](hub-not-heard-by-its-root.md)
- [A very large fleet is slow to start, and moves depots for nothing](large-fleet-moves-depots-for-nothing.md)
- [A stolen hub could bury a depot's hubs under made-up homes](made-up-homes.md)
- [A depot was moved again and again to a slow hub, while another had mended](moved-to-the-slower-of-two-hubs.md)
- [One paused hub stopped the whole network](paused-hub-stops-network.md)
- [A depot with a path was stale when several hubs failed](stale-in-a-double-fault.md)
- [A move makes a depot stale while every link is slow](stale-in-a-move-on-slow-links.md)
- [Eleven new seeds in which a depot with a path was stale](stale-in-new-seeds.md)
- [About one simulated seed in 600 had a stale depot or a held row](stale-seeds.md)
- [Ten seeds in which a depot was stale, or a row was late](stale-spells.md)
- [A depot that knows only its own hub is stranded when that is retired](stranded-by-a-retired-hub.md)
- [A depot is stale when its hub and both standbys fail at once](three-hubs-fail-at-once.md)

## overload

[A busy root must not make work for itself](../overload.md)

- [One large change stopped a group with slow links for good](big-change-on-slow-links.md)
- [One request stopped every root, and restarts did not help](duration-kills-every-root.md)
- [A flood of changes broke the traffic limit](flood-of-changes.md)
- [A long IN list stopped all answers](long-in-list-stalls-roots.md)
- [A root that is too slow for the calm load stops answering](slow-root-never-catches-up.md)
- [A `view` token could stop a root from answering](view-token-search-stalls-root.md)
- [A depot was moved on a request that it had taken back](withdrawn-request.md)

## owed-history

[After an outage the present goes first, and history is owed](../owed-history.md)

- [A debt of one entry waited for the price of a thousand](a-small-debt-waited-for-a-whole-rounds-price.md)

## pending-readings

[Readings that cannot be judged yet](../pending-readings.md)

- [A restart counts readings that wait for the clock](a-restart-counts-readings-that-wait-for-the-clock.md)
- [A break put all pending readings in one batch](break-with-many-pending-readings.md)
- [A discard at an absent retired depot is undone when it reports](discard-at-an-absent-retired-depot-is-undone.md)
- [`pending discard` could give up readings and say "0 discarded"](discard-says-none.md)
- [Readings that were discarded at an absent, retired depot counted when it reported again](discarded-readings-came-back.md)
- [The guides' rescue by `log dump` and `log send` lost readings](dump-left-out-pending-readings.md)
- [An order to discard that came back late took newer readings](late-write-off-discards-newer-readings.md)
- [`pending accept` counts a reading that an absent depot has counted](pending-accept-counts-twice.md)
- [A pending reading counted in a stay that had ended](pending-reading-counted-in-an-ended-stay.md)
- [A value that was only pending had a counted one rejected](pending-value-rejected-a-counted-one.md)
- [A clock that was put right in an outage shut its depot out](readings-days-ahead-of-the-log.md)

## rebase

[One path for every disk that does not fit](../rebase.md)

- [An image that was made just after damage was put back with no `reset_at`](an-image-with-a-cut-shows-no-reset.md)
- [After repeated damage, readings lost their log times and their fleet](an-old-branch-goes-before-earlier-readings.md)
- [A copy that has all that was reported hides the loss of its disk](copy-with-all-that-was-reported.md)
- [A disk that is lost during a catch-up relabels what had counted](disk-lost-during-a-catch-up.md)
- [A reading just after its sensor's last covered one did not count after a lost disk](doubt-after-a-lost-disk.md)
- [Rows that were held for good after a lost disk](held-after-a-lost-disk.md)
- [An old copy listed readings as lost that had counted](image-from-two-starts-before.md)
- [A dead process's last report can delay a reset](late-report-delays-a-reset.md)
- [Log time stood still after a restart in the middle of a rebase](log-time-stands-still-after-an-offering.md)
- [A reading that was logged again after a restart made its sensor active](offered-reading-passes-for-new.md)
- [A long tally kept a depot on a slow link from ever being reset](long-tally-on-a-slow-link.md)
- [A lost disk's alarm came a report too soon, and cleared at once after a long outage](lost-disk-alarm-off-by-one.md)
- [A disk that had started often was not recognised at a reset](many-starts-before-a-reset.md)
- [An old image's readings counted under newer labels than their receipts named](old-image-and-newer-labels.md)
- [An old image's reading takes a relabelled sensor out of `latest`](old-image-empties-latest.md)
- [Only one hub knew of a disk that restored roots had forgotten](one-hub-knew-of-a-lost-disk.md)
- [A copy that took one reading put a whole outage in doubt](outage-in-doubt-after-a-copy.md)
- [A displaced depot's readings between those of the copy never counted](readings-between-a-copys.md)
- [`reset_at` showed only the last of two losses](reset-at-showed-the-last-loss.md)
- [Tallies were sent for nothing](tallies-for-nothing.md)
- [An old data folder hid the loss of late readings](witness-forgot-late-readings.md)

## restores-wait

[Restored roots wait](../restores-wait.md)

- [After a restore and a break, a depot took its own log for another disk's](a-depots-own-sequel-is-called-a-reset.md)
- [After a restore, a `for` left out a sensor that had since been moved or retired](a-restore-loses-a-trimmed-sensors-for.md)
- [An upgrade by a backup took `version` back](an-upgrade-by-backup-took-version-back.md)
- [Restored roots did not await a node whose serial number ended like a revoked one](anothers-revocation-ends-the-wait.md)
- [A backlog that a restore brought back was sent out of budget that had been spent](backlog-after-a-restore.md)
- [Closing a depot that restored roots awaited moved its readings to another](closing-an-awaited-depot-rewrites-its-past.md)
- [A depot that a restore had retired again cast doubt on its former sensors for ever](depot-retired-again-by-a-restore.md)
- [Excursions can have other ids after a restore](excursion-ids-after-a-restore.md)
- [Restored roots asked again for a history that was waiting for credit](history-asked-for-twice.md)
- [Restored roots do not await a hub that is newer than all that they have heard](hub-newer-than-the-backup-is-not-awaited.md)
- [`migrate FILE` takes any backup for a fresh one](migrate-takes-any-backup-for-fresh.md)
- [A retired depot that turned up while a hub was awaited was never revived](no-revival-while-a-hub-is-awaited.md)
- [The failing plans that had a restore in them](plans-with-a-restore.md)
- [A restore just after a backlog takes a minute past 78% of the limit](restore-after-a-backlog-passes-78-percent.md)
- [A restore can drop excursions after three changes of their rule](restore-after-three-rule-changes.md)
- [A restore and a lost disk relabelled readings](restore-and-lost-disk-relabelled.md)
- [A restore by the superuser left a root that could not start](restore-as-the-superuser.md)
- [Roots that the superuser had restored never answered](restore-by-another-user.md)
- [A restore dates a clone's readings inside coverage that was published without them](restore-dates-a-clones-readings-inside-coverage.md)
- [A restore took a retired depot out of a later query's past](restore-dropped-a-retired-depots-past.md)
- [A restore drops a note that was made at a depot](restore-drops-a-depots-note.md)
- [A restore drops a destroyed depot's readings, though hubs and the archive have them](restore-drops-a-destroyed-depot.md)
- [A restore drops the notes that were made at the roots since the backup](restore-drops-notes.md)
- [Roots that had never covered a depot erased its loss from the archive](restore-erased-a-loss.md)
- [A restore forgets a cut excursion's peak](restore-forgets-a-cut-peak.md)
- [After a restore, revoking a depot by name left its machine in](restore-forgets-joins.md)
- [A restore forgets who discarded pending readings](restore-forgets-who-discarded.md)
- [A restore lost or invented an excursion, if its sensor's period had changed](restore-forgot-a-change-of-period.md)
- [A restore joined two excursions that an edit of their rule had cut](restore-joins-a-run-that-an-edit-had-cut.md)
- [A restore joins two runs of an old image, or moves the first one's end](restore-joins-two-runs-of-an-old-image.md)
- [After a restore, an ended excursion's alert fired on](restore-left-an-excursions-alert-firing.md)
- [A restore moves a relabel's cut to an old image's cold reading](restore-moves-a-relabels-cut.md)
- [A restore moved the end of an old image's run under old labels](restore-moves-a-revived-runs-end.md)
- [A restore moved coverage back, with nobody having asked for that](restore-moves-coverage-back.md)
- [A restore moves `version` back](restore-moves-the-version-back.md)
- [A restore pages again after a change of columns](restore-pages-again-after-a-new-column.md)
- [A restore pages again after an edit of a rule's severity](restore-pages-again-after-a-severity-edit.md)
- [A restore pages again for an excursion that is over](restore-pages-an-ended-excursion-again.md)
- [A restore relabelled what a cut-off depot had logged](restore-relabels-a-cut-off-depot.md)
- [A restore relabelled what a moved logger had uploaded](restore-relabels-a-moved-logger.md)
- [Restored roots resolved the alert of a fridge that was still warm](restore-resolved-a-newer-alert.md)
- [A restore revived a maintenance that had been ended](restore-revived-a-maintenance.md)
- [A restore stretches an excursion that a move had cut](restore-stretches-a-cut-excursion.md)
- [A restore undoes a note that is repeated just after a maintenance](restore-undoes-a-prompt-repeated-note.md)
- [A restore undid a note that repeated an earlier one's words](restore-undoes-a-repeated-note.md)
- [A row that covered none of a restored depot included some of it](restored-depot-is-partly-in-a-row.md)
- [A root that was restored by mistake absorbed the intact majority](restored-root-absorbs-majority.md)
- [Restored roots took no changes, though every hub had a path](restored-roots-take-no-changes.md)
- [After a restore, a row can leave out a reopened depot that it claims to cover](restored-row-leaves-out-a-reopened-depot.md)
- [A retired group's windows settled too soon after a restore](retired-group-settles-after-a-restore.md)
- [A retired depot archived nothing after a restore](retirement-and-restore.md)
- [A second restore undoes what was confirmed during the wait](second-restore-during-the-wait.md)
- [A depot is slow to catch up with restored roots while hubs keep failing](slow-catch-up-while-hubs-fail.md)
- [The archive did not know when a restore took a sensor back](stays-around-a-restore.md)
- [A depot that never ran is `lost` from 1970](unused-depot-is-lost-after-a-restore.md)

## revoked-parents

[Revoking a parent](../revoked-parents.md)

- [A hub forgot revocations when it restarted](restarted-hub-heeds-revoked-root.md)
- [A revoked administrator could finish an open request](revoked-admin-finishes-request.md)
- [Revoking a stolen root's key just after a restore undid every change since the backup](revoked-roots-key-undoes-changes.md)
- [A revoked token finished its request at a depot](revoked-token-finishes-request-at-depot.md)

## richer-queries

[Rankings, percentiles and sliding rows are made from ordinary cells](../richer-queries.md)

- [A windowed percentile made healthy depots stale](percentile-window-stales-depots.md)
- [The page called a rounded value exact](rounded-value-called-exact.md)

## roots-sign-what-goes-down

[The roots sign what goes down](../roots-sign-what-goes-down.md)

- [A token that was sent to a depot was good at the roots](depot-is-shown-a-roots-token.md)
- [A hub could forge a depot's note, and the word that an awaited hub was given up](hub-forges-a-note-or-an-excuse.md)
- [A hub's key could give a depot false tokens, sensors, orders and readings](hub-forges-what-goes-down.md)
- [A claim that the roots would not take was told without end](refused-claim-told-for-ever.md)
- [A stolen hub could have depots shun every honest hub](stolen-hub-forges-revocations.md)

## rule-times

[A rule starts at the root's cursor, and ends where the depot hears](../rule-times.md)

- [Dropping a column changed what an ended rule meant](dropped-column-changes-old-rule.md)
- [An ended rule was forgotten before a depot had reported under it](ended-rule-forgotten.md)
- [After a rule's edit, a late reading was left out of its excursion](late-reading-after-a-rule-edit-is-left-out.md)
- [After a rule's edit, a late reading listed an ended run again](late-reading-after-a-rule-edit-lists-a-run-twice.md)
- [After a rewording and an edit of `for`, a late reading listed one run twice](reworded-rule-lists-a-run-twice.md)
- [An edit of a rule and a move in one outage dropped the rest of an excursion](rule-edit-and-move-in-one-outage.md)
- [A rule that ended during its look back was ended wrongly](rule-ends-during-its-look-back.md)
- [Once its rule had gone, an excursion was shared with a sensor's next owner](rule-leaves-with-its-cuts.md)
- [A rule outlasts its end while its depot looks back for it](rule-outlasts-its-end-while-looking-back.md)
- [A rule's end cuts the last step of a long backlog in two](rules-end-cuts-a-backlogs-last-step.md)
- [A depot that stopped as a rule was put made its hub's other depots stale](stopped-depot-holds-up-a-new-rule.md)
- [A rule that was tightened while a door was open paged nobody](tightened-rule-misses-an-open-door.md)

## scoped-tokens

[A token for one customer](../scoped-tokens.md)

- [A customer's token can see the former owner's last value through `previous`](a-token-sees-the-former-owners-last-value-through-previous.md)
- [A customer could count another's pending readings and unsent notes](customer-counts-anothers-pending-readings-and-notes.md)
- [A customer saw a whole depot's count of readings, and the notes of its maintenance](customer-sees-a-whole-depots-count-and-notes.md)
- [A customer's chart had the former owner's readings](customer-sees-the-former-owners-readings.md)
- [A depot's `/latest` showed the former owner's reading](depots-latest-shows-the-former-owners-reading.md)
- [The former owner saw the new owner's worst reading](former-owner-sees-the-new-owners-worst-reading.md)
- [The next owner's history had readings that count under the former's labels](next-owner-saw-readings-under-old-labels.md)
- [The page kept the last token's rows and pins](page-keeps-the-last-tokens-rows-and-pins.md)
- [Renaming a column gave a sensor's past to its present owner's token](renamed-column-gives-a-token-the-past.md)
- [One customer's report had the last customer's reading](report-had-the-last-customers-reading.md)
- [A report quoted a passing owner's note while the archive was behind](report-quoted-a-passing-owners-note.md)
- [One customer's report quoted a note that was made for another](report-quoted-another-customers-note.md)
- [A report withheld a customer's own note](report-withheld-a-customers-own-note.md)

## signed-copies

[Depots sign what hubs keep](../signed-copies.md)

- [Roots that were founded anew disowned all that 0.4.0 had copied](refounding-disowns-unsigned-copies.md)
- [A depot's or hub's key planted records that counted after its revocation](thief-plants-records.md)
- [A stolen key plants totals that a rebuilt depot believes](thief-plants-totals.md)
- [An upgrade disowns the copies of a log that is over a day ahead](upgrade-disowns-a-log-that-is-ahead.md)
- [An upgrade from an older backup disowns a log that went ahead since](upgrade-disowns-a-log-that-went-ahead-lately.md)

## simulation

[A simulation that tries to break the promises](../simulation.md)

- [A judge took the network's time for true while a step forward was under notice](judge-missed-a-step-under-notice.md)
- [A row seemed to be missing after an import](a-row-seemed-missing-after-an-import.md)
- [Excursions that depended on how their depot came to tell of them](how-a-run-was-told.md)
- [Two judges demanded runs of sensors that were not in the fleet](judges-of-retired-sensors-runs.md)
- [What new seeds found before 0.4](new-seeds-before-0.4.md)
- [Simulated seeds that fail, and have not been traced](seeds-not-yet-traced.md)
- [Seeds that leave a reading uncounted or unarchived](seeds-that-leave-a-reading-uncounted.md)
- [The simulator panicked after a restore that undid a move](simulated-gateway-outlived-an-undone-move.md)

## staging-backlogs

[One depot's backlog is staged at the root](../staging-backlogs.md)

- [A backlog began again at each drop of its link](backlog-restarts-at-each-drop.md)
- [A backlog began again when its hub restarted or its depot moved](backlog-restarts-with-its-hub.md)
- [Under a tight limit a backlog got one small piece a minute](backlog-without-spare-budget.md)
- [The start of a long catch-up made other depots stale](catch-up-did-not-wait-for-spare.md)
- [A large backlog stalls the roots as it is published](large-backlog-stalls-the-roots.md)
- [A short backlog made its depot stale with the limit unused](short-backlogs-waited.md)
- [A slow uplink never delivered a large message](slow-uplink-never-catches-up.md)
- [A depot was stale at the end of its backlog, when nothing excused it](stale-at-the-end-of-a-backlog.md)

## starting-a-network

[Starting 1,541 processes, and getting the same ports back](../starting-a-network.md)

- [The demo printed commands that could not find it](demo-prints-commands-without-its-folder.md)
- [`deploy` moved a healthy root when another's machine was replaced](deploy-moved-a-healthy-root.md)
- [The test of the operations guide could run out of ports](guide-test-ran-out-of-ports.md)
- [The test of every route asked a depot before it was adopted](test-of-routes-asked-a-depot-too-soon.md)
- [Four tests could lose a port to another](tests-race-for-ports.md)
- [Two tests raced a depot that had just restarted](two-tests-raced-a-restarted-depot.md)

## the-inbox-is-a-branch

[The inbox is a branch](../the-inbox-is-a-branch.md)

- [A reading counts at two depots, if its sensor is moved in, out and in, and retired, in one outage](a-kept-reading-can-count-at-both-depots.md)
- [A kept reading counts for the next depot and owner, if its sensor is added and moved away in one outage](a-kept-reading-follows-a-sensor-that-is-added-and-moved.md)
- [Renaming or replacing a sensor in an outage doubled or dropped its kept readings](a-rename-in-an-outage-can-double-or-drop-kept-readings.md)
- [A depot that was closed dropped the kept readings of a new sensor](closed-depot-dropped-kept-readings.md)
- [Kept readings count for the next owner, if a sensor is added, retired and added again in one outage](kept-readings-can-count-for-the-next-owner.md)
- [A new sensor's kept readings counted with the old mapping's value](kept-readings-had-the-old-mappings-value.md)
- [Kept readings were rejected if their sensor came and was retired in one outage](kept-readings-of-a-retired-sensor.md)
- [Kept readings counted under a later label](kept-readings-took-a-later-label.md)
- [One sensor's wait gave another's kept readings to its next owner](kept-wait-gave-a-visitors-readings-away.md)
- [A moved sensor's messages were acknowledged and dropped while its new depot was cut off](moved-sensors-messages-dropped-by-both-depots.md)
- [A depot dropped the kept messages of a sensor that had been added there](new-sensors-kept-messages-dropped.md)
- [A reading that was passed on overtook its kept twin](passed-reading-overtook-its-kept-twin.md)
- [A value that was rejected under its old name was denied to the new one](renamed-value-that-never-counted-was-dropped.md)

## the-shift

[Acknowledging, escalating and maintenance](../the-shift.md)

- [A maintenance that made room for another let its note stop a page](dropped-maintenance-let-its-note-stop-a-page.md)
- [`maintenance add --for` went by the operator's clock](maintenance-by-the-operators-clock.md)
- [A maintenance held the page of a sensor that no longer had its labels](maintenance-held-a-relabelled-sensor.md)
- [A maintenance went by labels that its sensor did not have then](maintenance-misreads-a-sensors-past.md)
- [A maintenance cancelled the page of an excursion from before it](maintenance-swallowed-an-earlier-page.md)
- [A maintenance that a page rests on can be dropped, so that its note stops the page](maintenance-that-a-page-rests-on-can-be-dropped.md)
- [An excursion that was escalated as unacknowledged was listed as acknowledged](note-from-a-maintenance-listed-as-counting.md)
- [A note that was made in a maintenance stopped a page](note-in-a-maintenance-stopped-a-page.md)
- [A note that came just after a maintenance had begun stopped its page](note-just-after-a-maintenance-began.md)
- [A second page was missed between two maintenances](page-between-two-maintenances.md)
- [The page misstated maintenance](page-misstates-maintenance.md)
- [A freezer that was still warm after its maintenance paged nobody](still-warm-after-maintenance.md)

## upgrades

[Reading earlier releases](../upgrades.md)

- [A replay of release 0.6.0 went on by today's rules once the roots took an earlier founding](founding-again-ended-a-replay.md)
- [Readings that release 0.2.0 dropped stay unlisted after an upgrade](dropped-before-an-upgrade.md)
- [Going back to 0.4.0 left a depot with a mapping that it could not read](going-back-dropped-a-presets-messages.md)
- [Going back to 0.4.0 loses a rule that was put after a note](going-back-loses-changes.md)
- [A depot that was upgraded late gave its backlog newer labels](late-upgraded-depot-relabels-its-backlog.md)
- [A new founding loses the notes, maintenances and cuts that were made under 0.4.0](refounding-loses-notes-of-0.4.md)
- [A second upgrade undid the changes that were made after going back](second-upgrade-undid-changes-after-going-back.md)
- [The search for stored types' shapes missed a deep variant](the-search-for-shapes-was-blind.md)
- [An upgrade changes ids and ends after two edits of a rule](upgrade-changed-ids-after-two-edits.md)
- [A logger that was moved under 0.3.0 counted twice after the upgrade](upgrade-forgets-earlier-moves.md)
- [An upgrade from 0.3.0 joins two excursions that a relabel had cut, and loses a note](upgrade-joins-excursions.md)
- [An upgrade of a root's folder listed runs under rules that were not in force](upgrade-lists-runs-outside-their-rule.md)
- [An upgrade of a root's folder took the note from an excursion](upgrade-loses-notes-after-a-rule-change.md)
- [An upgrade made 0.4.0's changes again by new rules, and mixed up queries, rules and groups](upgrade-made-old-changes-by-new-rules.md)
- [An upgrade from 0.3.0 moves a sliding query's `since`](upgrade-moves-a-sliding-since.md)
- [An upgrade of a root's folder moved readings that had counted](upgrade-moves-counted-readings.md)
- [An upgrade from 0.3.0 opens an excursion that was cut](upgrade-opens-a-cut-excursion.md)
- [A root's folder of 0.2.0 or 0.3.0 is refused if a depot lately lost its disk or was retired](upgrade-refused-after-a-lost-disk.md)
- [An upgrade replayed a mapping with a number of 17 digits as another mapping](upgrade-replayed-a-long-number-as-another.md)
- [An upgrade of a folder of 0.3.0 stretched a moved sensor's excursion](upgrade-stretches-a-moved-sensors-excursion.md)

## uploads-every

[Loggers that upload in batches](../uploads-every.md)

- [A relabel gave a new period to all of a sensor's past](relabel-forgets-a-change-of-period.md)
- [A relabelled logger's defrost was judged by its old `uploads_every`](relabelled-logger-keeps-its-old-wait.md)
- [A change of `uploads_every` rejudges runs that the roots have yet to hear of](uploads-every-rejudges-the-past.md)

## where-the-documents-disagreed

[Where the documents disagreed](../where-the-documents-disagreed.md)

- [What became of the limits that release 0.2.0 admitted to](admitted-limits.md)

## which-series-a-sensor-is

[Which series a sensor is](../which-series-a-sensor-is.md)

- [After a move or a lost disk, the humidity took the sensor](humidity-took-a-moved-sensor.md)
- [A moved sensor was refused for its new depot's `host`](moved-sensor-refused-for-its-host.md)
- [A line got 204, and its moved sensor's field was dropped](moved-sensors-field-dropped.md)
- [A moved sensor's field was unused until its new depot had heard](moved-sensors-field-unused-until-heard.md)
- [A new sensor's field was dropped if it was alone on its line](new-sensors-lone-field-was-dropped.md)
- [Another series takes a moved sensor while the roots are out of reach](series-unknown-without-the-roots.md)
- [Two LoRaWAN devices of one name count as one sensor](two-lorawan-devices-of-one-name-are-one-sensor.md)
- [Two series were one sensor, if a field named it or they differed only in a tag](two-series-were-one-sensor.md)

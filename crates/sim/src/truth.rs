//! What each depot really logged, and so what "covered to T" must mean.
//!
//! It is built from receipts alone. After a lost disk there are several logs that a report could have come from, and the
//! contract lets reports from the lost one arrive late. The root's cursor is asked which it was, but is not believed:
//! that log must have sent such a report, carry on from everything counted so far, and give exactly the number of readings
//! that the root shows.
//!
//! After a reset, every reading on the disk must count that is newer than all that its own sensor has had covered. Only a
//! disk that lacks covered readings may leave out any other that never counted, and it must list those as lost.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, Result, bail, ensure};
use tiertrack_depot::Receipt;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Gap, Mark, Millis, Reading, RuleTerms, Time, Version};

use super::clock::{EPOCH, Instant};
use super::gap::{self, Gaps};
use super::receipts::{Key, Receipts};

/// The moment that a report reaches, and whether its depot confirms in with it.
type Moment = (Instant, bool);

pub const YEAR_2000: Time = 946_684_800_000;
/// A disk that lacks a sensor's last covered reading may doubt what is up to this much newer.
const DOUBT: Millis = 1500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Logged {
    pub reading: Reading,
    pub device: usize,
    /// The version of the fleet that it was logged under.
    pub fleet: Version,
    pub logged_at: Time,
    pub boot: u64,
    /// When that really was.
    pub at: Instant,
}

/// Everything that one disk was ever known to hold.
#[derive(Clone, Debug, Default)]
pub struct History {
    logged: Vec<Logged>,
    /// By device.
    last_times: Vec<Option<Time>>,
    /// It was restored from a backup, so the depot may not know what has been covered.
    is_copy: bool,
    /// How many readings it held when it was put in.
    inherited: usize,
    /// What was damaged, each with whether its saved totals stood in for that.
    damaged: Vec<(Gap, bool)>,
    /// How many resets and readings there had been when it was first damaged.
    before_damage: Option<(usize, usize)>,
    /// It was replaced before anything had happened that keeps a backup from bringing back all that was destroyed.
    is_curable: bool,
    trimmed: Option<Gap>,
}

/// A report's mark, and what that would be if its log had only readings.
type Marks = Option<(Mark, Mark)>;

/// A reading that the root has covered.
#[derive(Clone, Copy, Debug)]
pub struct Fact {
    pub is_logged_again: bool,
    /// The sensor's next reading is another disk's, or may be.
    pub is_overtaken: bool,
    /// A backup brought it back after a newer reading had counted, or may have, so it is never in `latest`.
    pub is_outdated: bool,
    pub logged: Logged,
    pub previous: Option<Reading>,
}

/// What a depot was entitled to refuse, beyond readings that are out of order.
pub struct Excuses<'a> {
    /// The sensor that a device's reading is of, in the receipt's version of the fleet. `None` if there is none, or the
    /// value is outside its range.
    pub sensor_for: &'a dyn Fn(Reading) -> Option<usize>,
    pub clock: Time,
    /// What its log no longer has.
    pub gaps: Vec<Gap>,
}

#[derive(Clone)]
pub struct DepotTruth {
    disks: Vec<History>,
    /// The one that is in the depot now, and the one in a copy that is running and may take its place.
    current: usize,
    pub rival: Option<usize>,
    /// How many such copies there have been.
    rivals: usize,
    /// In log order.
    pub facts: Vec<Fact>,
    /// By sensor, indexes into `facts`.
    by_sensor: Vec<Vec<usize>>,
    pub covered_to: Time,
    /// Each `reset_at`, with the newest reading time covered by then.
    pub resets: Vec<(Time, Time)>,
    /// The covered times at which the depot was first heard under each version of the fleet.
    versions: Vec<(Time, Version)>,
    /// The disk that was last counted from, and how far.
    counted: (usize, usize),
    /// The cursor times that it has reported, each with when it really did, from which disk, and what that counts.
    reports: VecDeque<(Time, Moment, usize, Marks)>,
    /// Every cursor that it has reported, and from which disk.
    cursors: Vec<(Cursor, usize)>,
    /// The keys of the readings that count, and of those that have been listed as in doubt.
    counted_keys: HashSet<Key>,
    doubted: HashSet<Key>,
    receipts: Receipts,
    /// Those that were destroyed, and are listed as lost at the time where they would have counted.
    listed: HashSet<Key>,
    /// By device, the newest time that is covered.
    newest_of: Vec<Time>,
    logged_again: usize,
    displaced: usize,
    pub confirmed_at: Option<Instant>,
    /// When its log time was `covered_to`, whether or not that report confirmed in.
    pub reached_at: Option<Instant>,
    /// When each of its processes started, and at which log time.
    pub starts: Vec<(Instant, Time)>,
    lost: Vec<(Time, Time)>,
    /// Those that were listed only after their time was covered.
    missed: Vec<(Time, Time)>,
    /// The roots have been restored, so they may ask for what it had every right to forget.
    pub has_gone_back: bool,
    /// And they have counted nothing since.
    is_at_backup: bool,
    /// Since then a hub has been down, or out of reach of a root.
    pub has_missed_a_hub: bool,
    /// A query has been added that needs readings which saved totals do not stand in for.
    pub must_look_back: bool,
    /// How many of `resets` were not for a lost disk.
    resets_for_gaps: usize,
    /// How many times it has been brought back after being let go, and how many of `resets` were for that.
    pub returns: usize,
    resets_for_returns: usize,
    /// By device, the newest time that was ever covered, even by roots that have since gone back.
    newest_ever: Vec<Time>,
    pub gaps: Gaps,
}

impl Logged {
    fn key(&self) -> Key {
        (self.device, self.reading.time, self.reading.value)
    }
}

impl DepotTruth {
    pub fn new() -> DepotTruth {
        let (facts, by_sensor, resets, versions, reports) = Default::default();
        let (disks, counted) = (vec![History::default()], (0, 0));
        DepotTruth {
            disks,
            current: 0,
            rival: None,
            rivals: 0,
            counted_keys: HashSet::new(),
            doubted: HashSet::new(),
            receipts: Receipts::default(),
            listed: HashSet::new(),
            newest_of: Vec::new(),
            logged_again: 0,
            displaced: 0,
            facts,
            by_sensor,
            covered_to: -1,
            resets,
            versions,
            counted,
            reports,
            cursors: Vec::new(),
            confirmed_at: None,
            reached_at: None,
            starts: Vec::new(),
            lost: Vec::new(),
            missed: Vec::new(),
            has_gone_back: false,
            is_at_backup: false,
            has_missed_a_hub: false,
            must_look_back: false,
            resets_for_gaps: 0,
            returns: 0,
            resets_for_returns: 0,
            newest_ever: Vec::new(),
            gaps: Gaps::new(),
        }
    }

    pub fn backup(&self) -> History {
        History { is_copy: true, inherited: self.disk().logged.len(), ..self.disk().clone() }
    }

    pub fn replace_disk(&mut self, history: History) {
        let is_plain = !self.has_gone_back && self.rivals == 0;
        let disk = &mut self.disks[self.current];
        disk.is_curable = disk.before_damage.is_some_and(|(resets, readings)| {
            is_plain && self.resets.len() == resets && disk.logged.len() < readings + 10_000
        });
        self.current = self.disks.len();
        self.disks.push(history);
    }

    /// The number of its disk, unless another machine may be speaking for it.
    pub fn only_disk(&self) -> Option<usize> {
        self.rival.is_none().then_some(self.current)
    }

    pub fn add_rival(&mut self, history: History) {
        (self.rival, self.rivals) = (Some(self.disks.len()), self.rivals + 1);
        self.disks.push(history);
    }

    /// Readings that were logged again, readings in doubt, and times that a copy took the depot's place.
    pub fn reset_outcomes(&self) -> [usize; 3] {
        [self.logged_again, self.doubted.len(), self.displaced]
    }

    /// Whether it has lost a disk, and the root has counted nothing from the one that it has now.
    pub fn is_estranged(&self) -> bool {
        self.counted.0 != self.current
    }

    pub fn damaged(&mut self, gap: Gap, is_harmless: bool) {
        let disk = &mut self.disks[self.current];
        disk.damaged.push((gap, is_harmless));
        disk.before_damage.get_or_insert((self.resets.len(), disk.logged.len()));
    }

    pub fn trimmed(&mut self, gap: Gap) {
        self.disks[self.current].trimmed = Some(gap);
    }

    pub fn damaged_files(&self) -> usize {
        self.disk().damaged.len()
    }

    pub fn go_back_to(&mut self, then: DepotTruth) {
        let (disks, reports) = (std::mem::take(&mut self.disks), std::mem::take(&mut self.reports));
        *self = DepotTruth {
            disks,
            reports,
            has_gone_back: true,
            is_at_backup: true,
            has_missed_a_hub: false,
            newest_ever: std::mem::take(&mut self.newest_ever),
            gaps: std::mem::take(&mut self.gaps),
            starts: std::mem::take(&mut self.starts),
            current: self.current,
            rival: self.rival,
            rivals: self.rivals,
            ..then
        };
    }

    /// Ranges lost to damage and to trimming, damage that changed nothing, and resets for gaps.
    pub fn storage_outcomes(&self) -> [usize; 4] {
        let damaged = &self.disk().damaged;
        let to_damage = self.lost.iter().filter(|range| damaged.iter().any(|it| it.0.holds(range.1))).count();
        [to_damage, self.lost.len() - to_damage, damaged.iter().filter(|it| it.1).count(), self.resets_for_gaps]
    }

    /// Whether the root's cursor may rest on readings that are gone, and that nothing stands in for.
    pub fn may_reset_for_a_gap(&self) -> bool {
        self.may_reset_for_a_restore() || self.may_reset_for_damage()
    }

    fn may_reset_for_a_restore(&self) -> bool {
        // A cursor lists only its last four ranges, and what the depot knew of earlier ones is void after a restore.
        self.has_gone_back && self.lost.len() > 4 || self.is_at_backup && self.trimmed_to().is_some()
    }

    fn may_reset_for_damage(&self) -> bool {
        self.unsaved_damage(self.must_look_back).any(|gap| !self.is_lost(gap.to))
    }

    /// Damage to covered readings that saved totals do not stand in for. They do for none if these are needed anew.
    fn unsaved_damage(&self, is_needed_anew: bool) -> impl Iterator<Item = Gap> {
        let damaged = self.disks.iter().flat_map(|disk| &disk.damaged);
        let unsaved = damaged.filter(move |(_, is_saved)| !is_saved || is_needed_anew || self.has_gone_back);
        unsaved.map(|it| it.0).filter(|gap| gap.after < self.covered_to)
    }

    /// Where readings that were covered are gone from its log, with nothing to stand in for them, and whether to damage. Its saved
    /// totals stand in for nothing that a rule added later needs.
    pub fn holes(&self, is_rule_later: bool) -> Vec<(Gap, bool)> {
        let damaged = self.unsaved_damage(is_rule_later || self.must_look_back);
        let damaged = damaged.filter(|gap| !self.is_lost(gap.after + 1));
        let trimmed = self.disks.iter().filter_map(|disk| disk.trimmed).filter(|_| self.has_gone_back);
        damaged.map(|gap| (gap, true)).chain(trimmed.map(|gap| (gap, false))).collect()
    }

    /// The log times of all that decides a run from `first` to `last`: the two readings before it, and the one after.
    pub fn span_of_run(&self, first: &Logged, last: &Logged) -> (Time, Time) {
        let own = self.by_sensor[usize::from(first.reading.sensor)].iter().map(|&no| self.facts[no].logged.logged_at);
        let from = own.clone().rev().filter(|&at| at < first.logged_at).take(2).last().unwrap_or(first.logged_at);
        (from, own.clone().find(|&at| at > last.logged_at).unwrap_or(last.logged_at))
    }

    /// Whether it may have been welcomed with something that it cannot report under until that is saved: its first config, a
    /// reset, or restored roots.
    pub fn may_need_a_note(&self) -> bool {
        let may_be_reset = self.disks.len() > 1 || self.returns > 0 || self.may_reset_for_damage();
        self.covered_to < 0 || self.has_gone_back || may_be_reset
    }

    /// The last log time that any of its disks has dropped.
    pub fn trimmed_to(&self) -> Option<Time> {
        self.disks.iter().filter_map(|disk| Some(disk.trimmed?.to)).max()
    }

    /// Whether a reading that counts may be missing from the archive, and the gap if that rests on one. Some disk that can be
    /// speaking for the depot must lack it. One that always had room trims none early.
    pub fn may_have_lost(&self, logged: &Logged, had_room: bool) -> Option<Option<gap::Gap>> {
        let is_in_doubt =
            |at: Time| self.resets.iter().any(|reset| reset.0 >= logged.logged_at && self.is_lost(at.max(reset.0 + 2)));
        let excuse = |disk: &History| {
            let Some(own) = disk.logged.iter().find(|own| own.key() == logged.key()) else { return Some(None) };
            let mut gaps = disk.damaged.iter().map(|it| it.0).chain(disk.trimmed.filter(|_| !had_room));
            if gaps.any(|gap| gap.holds(own.logged_at)) {
                return Some(None);
            }
            if self.may_stay_damaged(own) {
                return Some(Some(gap::Gap::DamageOutlastsBackup));
            }
            let is_unknown = (own.boot != logged.boot || disk.is_copy) && is_in_doubt(own.logged_at);
            is_unknown.then_some(Some(gap::Gap::UnarchivedThoughOnDisk))
        };
        [self.counted.0, self.current].into_iter().chain(self.rival).filter_map(|no| excuse(&self.disks[no])).min()
    }

    /// Restored roots do not know how far it was archived, and take what it has trimmed since for lost.
    pub fn has_lost_anything(&self, had_room: bool) -> bool {
        let is_short =
            |disk: &History| !disk.damaged.is_empty() || disk.trimmed.is_some() && (!had_room || self.has_gone_back);
        !self.resets.is_empty() || self.disks.iter().any(is_short)
    }

    /// The newest time that a device's reading may have and still be in doubt, if these are the newest that are covered.
    fn doubt_ends(newest_of: &[Time], device: usize) -> Time {
        let own = newest_of.get(device).map_or(-1, |newest| newest + DOUBT);
        own.min(newest_of.iter().copied().fold(-1, Time::max))
    }

    /// And a backup that has it need not bring it back.
    fn may_stay_damaged(&self, logged: &Logged) -> bool {
        self.disks_that_lost(logged).any(|disk| !disk.is_curable)
    }

    fn disks_that_lost(&self, logged: &Logged) -> impl Iterator<Item = &History> {
        let is_hit = |disk: &&History| disk.damaged.iter().any(|it| it.0.holds(logged.logged_at));
        self.disks.iter().filter(is_hit).filter(|disk| disk.logged.contains(logged))
    }

    fn is_lost(&self, logged_at: Time) -> bool {
        self.lost.iter().any(|range| (range.0..=range.1).contains(&logged_at))
    }

    /// A range may be listed only in time that was not yet covered, and only as far as a log really has nothing. But one in which
    /// nothing counted may come with a reset that restored roots heard of late.
    fn follow_losses(&mut self, source: &Source) -> Result<()> {
        for &(from, to) in &source.lost {
            let is_late = self.has_gone_back && to <= self.covered_to && Some(to) <= source.reset_at;
            if is_late && !self.lost.contains(&(from, to)) && !self.missed.contains(&(from, to)) {
                let counted = self.facts.iter().find(|fact| (from..=to).contains(&fact.logged.logged_at));
                ensure!(
                    counted.is_none() && self.has_forgotten_loss_after(from - 1),
                    "covered time was lost: {source:?}"
                );
                self.missed.push((from, to));
            }
        }
        let lost = Vec::from_iter(source.lost.iter().copied().filter(|range| !self.missed.contains(range)));
        let new = lost.strip_prefix(&self.lost[..]).with_context(|| format!("a loss was forgotten: {source:?}"))?;
        for &(from, to) in new {
            ensure!(from > self.covered_to && Some(to) <= source.covered_to, "covered time was lost: {source:?}");
            let is_gone = |(_, _, disk, _): &(Time, Moment, usize, Marks)| {
                let disk = &self.disks[*disk];
                let gaps = || disk.damaged.iter().map(|it| it.0).chain(disk.trimmed.filter(|_| self.has_gone_back));
                let mut ends =
                    std::iter::successors(Some(from - 1), |end| Some(gaps().find(|gap| gap.holds(end + 1))?.to));
                ends.any(|end| end >= to)
            };
            ensure!(self.reports.iter().any(is_gone), "a loss is wider than its damage: {source:?}");
        }
        self.lost = lost;
        Ok(())
    }

    pub fn reported(&mut self, cursor: Cursor, at: Moment, is_of_copy: bool, marks: Marks) {
        let disk = if is_of_copy { self.rival } else { Some(self.current) };
        self.reports.extend(disk.map(|disk| (cursor.time, at, disk, marks)));
        self.cursors.extend(disk.map(|disk| (cursor, disk)));
    }

    pub fn cursors_reported(&self) -> usize {
        self.cursors.len()
    }

    /// The first time after `from` that it has reported with a rule at its end. A hub may have merged that report with later ones.
    /// It had reported `earlier` cursors when the rule ended. Their versions may be those of former roots.
    pub fn end_of(&self, rule: RuleTerms, from: Time, earlier: usize) -> Time {
        let own = self
            .cursors
            .iter()
            .skip(earlier)
            .filter(|&&(cursor, disk)| disk == self.counted.0 && cursor.is_past_end_of(rule));
        own.map(|(cursor, _)| cursor.time).filter(|&time| time > from).fold(self.covered_to, Time::min)
    }

    pub fn last_logged_at(&self) -> Option<Time> {
        self.disk().logged.last().map(|last| last.logged_at)
    }

    pub fn log(&mut self, logged: Logged) {
        let disk = &mut self.disks[self.current];
        let sensor = logged.device;
        disk.last_times.resize(disk.last_times.len().max(sensor + 1), None);
        disk.last_times[sensor] = Some(logged.reading.time);
        disk.logged.push(logged);
    }

    /// Takes in what a receipt acknowledged, and checks that it gave each reading the verdict that it deserved.
    pub fn receipt(
        &mut self,
        batch: &[Reading],
        receipt: &Receipt,
        boot: u64,
        at: Instant,
        may: Excuses,
    ) -> Result<()> {
        if let Some(logged_at) = receipt.logged_at {
            let last = self.disk().logged.last().map_or(0, |last| last.logged_at);
            ensure!(logged_at >= last, "log time moved backward: from {last} to {logged_at}");
            // "One restored from an old copy cannot know that until it connects."
            let is_unaware = (self.disk().is_copy || self.rivals > 0) && self.is_estranged();
            ensure!(is_unaware || logged_at > self.covered_to, "logged into covered time: at {logged_at}");
        }
        let (mut accepted, mut duplicate, mut taken) = (0, 0, Vec::new());
        let mut by_time = Vec::from_iter(batch.iter().enumerate());
        by_time.sort_by_key(|it| it.1.time);
        for (index, &reading) in by_time {
            let (disk, sensor) = (self.disk(), usize::from(reading.sensor));
            let is_old = Some(reading.time) <= disk.last_times.get(sensor).copied().flatten();
            let is_same =
                |it: &&Logged| (it.device, it.reading.time, it.reading.value) == (sensor, reading.time, reading.value);
            let logged_at = disk.logged.iter().rev().take_while(|_| is_old).find(is_same).map(|it| it.logged_at);
            let (is_logged, counts_as) = (logged_at.is_some(), (may.sensor_for)(reading));
            if let Some((_, why)) = receipt.rejected.iter().find(|rejected| rejected.0 == index) {
                let is_bad = match is_old {
                    _ if reading.time < YEAR_2000 => true,
                    true => logged_at.is_none_or(|at| may.gaps.iter().any(|gap| gap.holds(at))),
                    false => counts_as.is_none() || reading.time > may.clock + 60_000,
                };
                let may_have_counted = !is_old
                    && reading.time <= DepotTruth::doubt_ends(&self.newest_ever, sensor)
                    && (self.disks.len() > 1 || self.has_gone_back && disk.trimmed.is_some());
                ensure!(is_bad || may_have_counted, "a good reading was rejected: {reading:?}: {why}");
                let is_in_doubt = !is_bad && Some(&reading.time) > self.newest_ever.get(sensor);
                self.gaps.extend(is_in_doubt.then_some(gap::Gap::RejectedInDoubt));
                // Clocks that are called true are up to a second out.
                let is_true = (may.clock + 60_001..=EPOCH + at + 58_000).contains(&reading.time);
                self.gaps.extend((is_true && !is_old && counts_as.is_some()).then_some(gap::Gap::RejectedByWrongClock));
            } else if is_old {
                ensure!(is_logged, "an old reading was not rejected: {reading:?}");
                duplicate += 1;
                taken.push(((sensor, reading.time, reading.value), true));
            } else {
                ensure!(reading.time >= YEAR_2000, "a reading from before 2000 was not rejected: {reading:?}");
                let logged_at = receipt.logged_at.context("a new reading was not logged")?;
                let no =
                    counts_as.with_context(|| format!("a reading that its fleet refuses was logged: {reading:?}"))?;
                let reading = Reading { sensor: no as u16, ..reading };
                self.log(Logged { reading, device: sensor, fleet: receipt.fleet, logged_at, boot, at });
                accepted += 1;
                taken.push(((sensor, reading.time, reading.value), false));
            }
        }
        ensure!((accepted, duplicate) == (receipt.accepted, receipt.duplicate), "a receipt miscounts: {receipt:?}");
        self.receipts.note(receipt, taken.into_iter());
        Ok(())
    }

    /// Follows the root's word on how far the depot is covered.
    pub fn follow(&mut self, source: &Source, cursor: Cursor) -> Result<()> {
        let covered_to = source.covered_to.unwrap_or(-1);
        ensure!(covered_to >= self.covered_to, "coverage moved backward: from {} to {source:?}", self.covered_to);
        self.follow_losses(source)?;
        if source.reset_at != self.resets.last().map(|reset| reset.0) {
            // Disks that are lost in a row may share one reset, so their number does not always tell. But once the present
            // disk has been counted from, no earlier one can explain a reset.
            // Restored roots are told again of a lost disk, before they count anything that the next one logged.
            let mut own = self.disk().logged.iter().take(self.counted.1).skip(self.disk().inherited);
            let is_repeated =
                self.has_gone_back && self.current > 0 && own.all(|it| !self.counted_keys.contains(&it.key()));
            let are_all_shown = self.resets.len() - self.resets_for_gaps + 1 >= self.disks.len() + self.rivals;
            let may_be_late = self.has_missed_a_hub && !are_all_shown && self.has_forgotten_loss();
            let is_late = !self.is_estranged() && !is_repeated && may_be_late;
            self.gaps.extend(is_late.then_some(gap::Gap::ResetShownLate));
            let is_for_a_gap = !self.is_estranged() && !is_repeated && !is_late;
            // A copy may cause one reset as it comes, and one as it goes.
            if self.resets_for_returns < self.returns {
                self.resets_for_returns = self.returns;
                self.resets_for_gaps += 1;
            } else if are_all_shown || is_for_a_gap && self.rivals == 0 {
                ensure!(self.may_reset_for_a_gap(), "a reset without a lost disk: {source:?}");
                self.gaps.extend((!self.may_reset_for_a_restore()).then_some(gap::Gap::ResetForDamage));
                self.resets_for_gaps += 1;
            } else if self.is_at_backup && self.may_reset_for_a_gap() {
                // The lost disk may yet have its own reset, after the gap.
                self.resets_for_gaps += 1;
            }
            ensure!(source.reset_at == Some(self.covered_to), "reset_at is not the last covered time: {source:?}");
            self.resets.push((self.covered_to, self.newest()));
            self.counted.1 = 0;
        } else if covered_to > self.covered_to {
            self.count(covered_to, cursor)?;
            self.check_fleet(source)?;
            self.is_at_backup = false;
            self.reports.retain(|report| report.0 >= covered_to);
        }
        if let Some(report) = self.reports.iter().rfind(|report| report.0 == covered_to) {
            let (at, vouches) = report.1;
            self.reached_at = self.reached_at.max(Some(at));
            self.confirmed_at = self.confirmed_at.max(vouches.then_some(at));
        }
        if self.versions.last().is_none_or(|last| last.1 != source.fleet) {
            self.versions.push((covered_to, source.fleet));
        }
        self.covered_to = covered_to;
        let expected = self.facts.len() as u64;
        ensure!(source.readings == expected, "readings are miscounted: {expected} are covered, but {source:?}");
        self.receipts.check(
            source,
            |key| self.counted_keys.contains(key),
            |key| self.doubted.contains(key) || self.listed.contains(key),
        )
    }

    /// Whether restored roots have yet to show that an earlier disk had readings, since their last reset, which are now gone.
    fn has_forgotten_loss(&self) -> bool {
        self.has_forgotten_loss_after(self.resets.last().map_or(-1, |reset| reset.0))
    }

    fn has_forgotten_loss_after(&self, time: Time) -> bool {
        let own: HashSet<_> = self.disk().logged.iter().map(|it| (it.key(), it.boot)).collect();
        let mut earlier = self.disks[..self.current].iter().flat_map(|disk| &disk.logged);
        self.has_gone_back && earlier.any(|it| it.logged_at > time && !own.contains(&(it.key(), it.boot)))
    }

    /// A source's `fleet` never falls, and is the version that the batches on either side of `covered_to` allow.
    fn check_fleet(&self, source: &Source) -> Result<()> {
        let (disk, before) = (&self.disks[self.counted.0], self.version_at(self.covered_to));
        let least = self.facts.last().map_or(0, |fact| fact.logged.fleet).max(before);
        // A copy logs under the fleet of its day, until it connects.
        let most = disk
            .logged
            .get(self.counted.1)
            .filter(|_| !disk.is_copy)
            .map_or(Version::MAX, |next| next.fleet.max(before));
        ensure!((least..=most).contains(&source.fleet), "a source's fleet is wrong: not {least} to {most}: {source:?}");
        Ok(())
    }

    /// The newest time of any covered reading.
    pub fn newest(&self) -> Time {
        self.newest_of.iter().copied().fold(-1, Time::max)
    }

    /// The version of the fleet under which it was covered to `time`.
    pub fn version_at(&self, time: Time) -> Version {
        self.versions.iter().rfind(|version| version.0 <= time).map_or(0, |version| version.1)
    }

    /// A sensor's readings covered to `time`, last first. They start afresh after a lost disk.
    pub fn chain(&self, sensor: usize, time: Time) -> impl Iterator<Item = &Fact> {
        let since = self.resets.iter().rfind(|reset| reset.0 < time).map_or(-1, |reset| reset.0);
        let facts = self.by_sensor.get(sensor).into_iter().flatten().rev().map(|&index| &self.facts[index]);
        let mut is_linked = true;
        facts.skip_while(move |fact| fact.logged.logged_at > time).take_while(move |fact| {
            std::mem::replace(&mut is_linked, fact.previous.is_some()) && fact.logged.logged_at > since
        })
    }

    /// The same, if the first of them is in `latest`.
    pub fn current_chain(&self, sensor: usize, time: Time) -> impl Iterator<Item = &Fact> {
        let is_current = self.chain(sensor, time).next().is_some_and(|fact| !fact.is_outdated);
        self.chain(sensor, time).take_while(move |_| is_current)
    }

    /// What its present disk has acknowledged, and still holds.
    pub fn intact(&self) -> impl Iterator<Item = &Logged> {
        self.disk().logged.iter().filter(|it| !self.disk().has_destroyed(it.logged_at))
    }

    /// Promise 1, for a depot that has been quiet for a while.
    pub fn check_all_counted(&self) -> Result<()> {
        let (disk, last_reset) = (self.disk(), self.resets.last().map_or(-1, |reset| reset.0));
        // `reset_at` stands for what was destroyed before it.
        let is_shown = |it: &Logged| {
            self.is_lost(it.logged_at) || self.listed.contains(&it.key()) || it.logged_at <= last_reset + 1
        };
        let is_gone = |it: &Logged| disk.has_destroyed(it.logged_at) && is_shown(it);
        let is_due = |it: &&Logged| !self.doubted.contains(&it.key()) && !is_gone(it);
        match disk.logged.iter().filter(|logged| !self.counted_keys.contains(&logged.key())).find(is_due) {
            Some(lost) => bail!("an acknowledged reading was never counted: {lost:?}, and {:?} is lost", self.lost),
            None => Ok(()),
        }
    }

    fn count(&mut self, to: Time, cursor: Cursor) -> Result<()> {
        let prefix = |disk: &History| disk.logged.partition_point(|logged| logged.logged_at <= to);
        let is_named = |disk: &History, length: usize, marks: Marks| {
            let boot = disk.logged[..length].last().map_or(0, |last| last.boot);
            marks.is_some() && marks == cursor.mark.zip(Some(Mark { count: length as u64, boot }))
        };
        // A copy can hold the same readings as the disk that it replaced, and know nothing of what that one reported.
        let senders = self.reports.iter().filter(|report| report.0 == to);
        let mut senders = senders.map(|(_, _, disk, marks)| (*disk, prefix(&self.disks[*disk]), *marks));
        let sender = senders.rfind(|&(disk, length, marks)| is_named(&self.disks[disk], length, marks));
        let sender = sender.with_context(|| format!("the covered readings are in no log that reported: {cursor:?}"))?;
        let (number, (last, from)) = (sender.0, self.counted);
        let carries_on = || self.disks[number].logged.starts_with(&self.disks[last].logged[..from]);
        ensure!(number == last || carries_on(), "two logs were mixed: at {cursor:?}");

        self.displaced += usize::from(number != last && Some(number) == self.rival);
        self.counted = (number, sender.1);
        for index in from..self.counted.1 {
            let logged = self.disks[number].logged[index];
            if !self.is_lost(logged.logged_at) && !self.counted_keys.contains(&logged.key()) {
                ensure!(logged.logged_at > self.covered_to, "a reading appeared in covered time: {logged:?}");
                self.add_fact(logged);
            }
        }
        Ok(())
    }

    fn add_fact(&mut self, logged: Logged) {
        for newest in [&mut self.newest_of, &mut self.newest_ever] {
            newest.resize(newest.len().max(logged.device + 1), -1);
            newest[logged.device] = newest[logged.device].max(logged.reading.time);
        }
        let sensor = usize::from(logged.reading.sensor);
        let previous = self.chain(sensor, logged.logged_at).next().map(|fact| fact.logged.reading);
        self.by_sensor.resize(self.by_sensor.len().max(sensor + 1), Vec::new());
        self.by_sensor[sensor].push(self.facts.len());
        self.counted_keys.insert(logged.key());
        self.facts.push(Fact { logged, previous, is_logged_again: false, is_overtaken: false, is_outdated: false });
    }

    fn disk(&self) -> &History {
        &self.disks[self.current]
    }
}

impl History {
    fn has_destroyed(&self, logged_at: Time) -> bool {
        self.damaged.iter().map(|it| it.0).chain(self.trimmed).any(|gap| gap.holds(logged_at))
    }
}

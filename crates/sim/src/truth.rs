//! What is true of one depot: which of its records are covered, and so what "covered to T" must mean.
//!
//! All that any of its disks has had is [`Written`]. The covered log is what traces back through that from the root's mark. The root is
//! not believed: a process must have reported that cursor, its log must go on from all that was covered before, and the [`Ledger`] must
//! know each reading in it to have been sent, and to count nowhere else.

mod dates;
mod stays;
mod written;

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Gap, Mark, Reading, Record, RuleTerms, Time, Version};

pub use self::stays::{Fact, Stay};
pub use self::written::{Line, Written};
use super::clock::Instant;
use super::ledger::Ledger;
use super::receipts::Receipts;
use super::roster::{self, Node};

pub const YEAR_2000: Time = 946_684_800_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Logged {
    pub reading: Reading,
    pub device: usize,
    /// The version of the fleet that it was logged under.
    pub fleet: Version,
    pub logged_at: Time,
    pub mark: Mark,
    /// When that log time really was.
    pub at: Instant,
}

/// A cursor that a process has sent.
#[derive(Clone, Copy)]
pub struct Report {
    pub cursor: Cursor,
    /// The log time that it goes on from, if its records show that.
    pub from: Option<Time>,
    /// The moment that it reaches, and whether its depot confirms in with it.
    pub at: Instant,
    pub vouches: bool,
    pub disk: usize,
    /// That disk had a gap, as one has that is being rebuilt.
    pub lacks_log: bool,
}

/// What has happened at the depot. A restore of the roots undoes none of it.
#[derive(Clone, Default)]
pub struct Events {
    pub written: Written,
    /// Those that may still be covered, and then all.
    open_reports: VecDeque<Report>,
    reports: Vec<Report>,
    /// When each of its processes started, and at which log time.
    pub starts: Vec<(Instant, Time)>,
    /// How many times a disk of its has been replaced, damaged or cloned. That numbers its disks.
    pub disk_faults: usize,
    pub was_cloned: bool,
    /// Where each copy ended that was put back on a machine which had acknowledged more.
    pub put_back_to: Vec<Time>,
    pub was_retired: bool,
    /// A time by which it had last been brought back.
    pub brought_back_by: Option<Time>,
    /// It has turned up since, and later rules have taken in the sensors that went with it.
    pub was_revived: bool,
    pub damage: Vec<Gap>,
    /// The last log time that any of its disks has dropped.
    pub trimmed_to: Option<Time>,
    /// The same, of what it may have been unable to fetch again.
    pub unreadable_to: Option<Time>,
    /// The same, if a holder that has only just come back is not yet in reach.
    pub unread_to: Option<Time>,
    /// The end of the last gap that any of its disks had when it asked for log.
    pub sought_to: Option<Time>,
    /// The log time from which it has had all of that again.
    pub filled_at: Option<Time>,
    /// Of the last reading that its present disk has acknowledged.
    pub last_logged_at: Option<Time>,
    pub roots_were_restored: bool,
    pub dates: dates::Dates,
    /// How many reports came before the last restore.
    reports_restored: usize,
    /// Log times that it listed as lost after a restore, while some record up to then had no holder in reach.
    pub out_of_reach: Vec<(Time, Time)>,
}

#[derive(Clone, Default)]
pub struct DepotTruth {
    pub events: Events,
    /// The readings that count, in log order.
    pub facts: Vec<Fact>,
    /// In the order that they got their first readings.
    pub stays: Vec<Stay>,
    /// By sensor, the first number that its stay had.
    first_numbers: Vec<usize>,
    /// The log time and mark of each covered record.
    pub log: Vec<(Time, Mark)>,
    pub covered_to: Time,
    /// The newest time of any covered reading.
    pub newest: Time,
    /// The last log time that any of those stands for. One may be dated back to readings that had been covered and had not counted.
    pub reset_to: Option<Time>,
    /// Each `reset_at`.
    pub resets: Vec<Time>,
    /// The last covered time before each hole that ended its stays, with the newest reading time covered by then.
    pub breaks: Vec<(Time, Time)>,
    pub lost: Vec<(Time, Time)>,
    /// The cursors at which the depot was first heard under each version of the fleet.
    versions: Vec<Cursor>,
    /// The disk that was last counted from, and how often that has changed.
    pub speaker: usize,
    pub takeovers: usize,
    /// The roots have let it go, and have covered nothing since.
    pub is_let_go: bool,
    /// The last version that had retired any of its sensors while it was listed as retired. Those are out of `latest` for good.
    /// Each time that has risen, after the version of the answers that showed it.
    pub left_latest: Vec<(u64, Version)>,
    pub receipts: Receipts,
    pub confirmed_at: Option<Instant>,
    /// When its log time was `covered_to`, whether or not that report confirmed in.
    pub reached_at: Option<Instant>,
    /// It was given a disk that lacked some of what was covered to this time.
    pub owes_reset: Option<Time>,
}

impl DepotTruth {
    pub fn uncovered() -> DepotTruth {
        DepotTruth { covered_to: -1, newest: -1, ..DepotTruth::default() }
    }

    pub fn go_back_to(&mut self, then: DepotTruth) {
        let reports_restored = self.reports().len();
        let events = Events { roots_were_restored: true, reports_restored, ..std::mem::take(&mut self.events) };
        *self =
            DepotTruth { events, receipts: Receipts::default(), owes_reset: None, takeovers: self.takeovers, ..then };
    }

    pub fn mark(&self) -> Mark {
        self.mark_at(Time::MAX)
    }

    fn mark_at(&self, time: Time) -> Mark {
        self.log[..self.log.partition_point(|it| it.0 <= time)].last().map_or(Mark::default(), |it| it.1)
    }

    /// Whether it may have had to take its log from elsewhere.
    pub fn may_have_rebased(&self) -> bool {
        self.events.disk_faults > 0 || self.events.roots_were_restored && self.events.trimmed_to.is_some()
    }

    /// Whether it may have been welcomed with something that it cannot report under until that is saved: its first config, log that
    /// it must fetch, or restored roots.
    pub fn may_need_room(&self) -> bool {
        self.covered_to < 0 || self.events.roots_were_restored || self.events.disk_faults > 0
    }

    /// Whether a reading that counts may be missing from the archive, since some disk that spoke for the depot has lacked it. One that
    /// always had room trims none early.
    pub fn may_have_lost(&self, logged: &Logged, had_room: bool) -> bool {
        self.events.was_cloned
            && Some(logged.logged_at) <= self.events.unreadable_to.max(self.breaks.last().map(|it| it.0))
            || self.events.written.get(logged.mark).is_some_and(|line| line.was_taken_away)
            || !had_room && Some(logged.logged_at) <= self.events.trimmed_to
    }

    /// Restored roots do not know how far it was archived, and take what it has trimmed since for lost.
    pub fn has_lost_anything(&self, had_room: bool) -> bool {
        self.may_have_rebased() || self.events.trimmed_to.is_some() && !had_room
    }

    pub fn reported(&mut self, report: Report) {
        self.events.open_reports.push_back(report);
        self.events.reports.push(report);
    }

    pub fn reports(&self) -> &[Report] {
        &self.events.reports
    }

    /// Whether a cursor is a place in the covered log.
    pub fn covers(&self, cursor: Cursor) -> bool {
        cursor.time <= self.covered_to && self.mark_at(cursor.time) == cursor.mark()
    }

    /// The first time after `from` that it has reported with a rule at its end. A hub may have merged that report with later ones.
    /// It had reported `earlier` cursors when the rule ended.
    pub fn end_of(&self, rule: RuleTerms, from: Time, earlier: usize) -> Time {
        // The later ones may be those of a new disk, which went on from the hub's cursor.
        let reset_at = self.reports().iter().rfind(|it| it.disk == self.speaker).and_then(|it| it.cursor.reset_at);
        // A disk that is damaged to its end logs no reset, and goes on from the last one's cursor all the same.
        let went_on_from = self.reports().iter().find(|it| it.disk == self.speaker).and_then(|it| it.from);
        let own = self
            .reports()
            .iter()
            .skip(earlier.max(self.events.reports_restored))
            .filter(|it| it.disk == self.speaker || Some(it.cursor.time) <= reset_at.max(went_on_from))
            .map(|it| it.cursor);
        // Restored roots may give it the rule again, after a report that was meant for the old ones.
        let under_it =
            own.clone().filter(|&it| self.events.roots_were_restored && !it.is_past_end_of(rule) && self.covers(it));
        let from = under_it.map(|cursor| cursor.time).filter(|&time| time < self.covered_to).fold(from, Time::max);
        // A full disk ends a rule at a report. That one may have been lost, and its time covered by another.
        let covering = self.reports().iter().rfind(|it| it.cursor.time == self.covered_to);
        let merged_to = covering.and_then(|it| it.from).unwrap_or(Time::MAX);
        let ends = own.filter(|&cursor| cursor.time > from && cursor.is_past_end_of(rule) && self.covers(cursor));
        let ends = ends.filter(|cursor| cursor.time <= merged_to);
        ends.map(|cursor| cursor.time).fold(self.covered_to, Time::min)
    }

    /// The version of the fleet under which it was covered to `time`.
    pub fn version_at(&self, time: Time) -> Version {
        self.versions.iter().rfind(|first| first.time <= time).map_or(0, |first| first.fleet)
    }

    /// Its first covered cursor under this version of the fleet, or a later one.
    pub fn first_under(&self, fleet: Version) -> Option<Cursor> {
        self.versions.iter().find(|first| first.fleet >= fleet).copied()
    }

    pub fn is_listed_as_lost(&self, logged_at: Time) -> bool {
        self.lost.iter().any(|range| (range.0..=range.1).contains(&logged_at))
    }

    /// Follows the root's word on how far the depot is covered.
    pub fn follow(
        &mut self,
        source: &Source,
        cursor: Cursor,
        entry: &roster::Depot,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let covered_to = source.covered_to.unwrap_or(-1);
        ensure!(covered_to >= self.covered_to, "coverage moved backward: from {}", self.covered_to);
        // A restore may lose a change, and its sensors' numbers then go to others.
        if self.versions.last().is_some_and(|last| last.fleet != source.fleet) {
            self.first_numbers.clear();
        }
        let known = self.first_numbers.len();
        self.first_numbers.extend((known..entry.sensors.len()).map(|no| entry.first_of_stay(no)));
        self.follow_losses(source)?;
        self.follow_resets(source, cursor)?;
        if covered_to == self.covered_to || cursor.is_at_break() {
            ensure!(cursor.mark() == self.mark(), "the covered log has changed with no report: {cursor:?}");
            self.breaks.extend((covered_to > self.covered_to).then_some((self.covered_to, self.newest)));
        } else {
            let is_it = |it: &&Report| (it.cursor.time, it.cursor.mark()) == (cursor.time, cursor.mark());
            let senders = self.events.open_reports.iter().filter(is_it);
            let sender = senders.max_by_key(|it| it.cursor.log == cursor.log).map(|it| it.disk);
            let sender =
                sender.with_context(|| format!("the covered readings are in no log that reported: {cursor:?}"))?;
            self.takeovers += usize::from(std::mem::replace(&mut self.speaker, sender) != sender);
            // The runs that were cut when it was let go may go on in what it had logged by then.
            if std::mem::take(&mut self.is_let_go) {
                self.stays.iter_mut().for_each(|stay| stay.came_in_order = false);
            }
            self.count(cursor, entry, ledger)?;
            let least = self.facts.last().map_or(0, |fact| fact.logged.fleet).max(self.version_at(self.covered_to));
            ensure!(least <= source.fleet, "a source's fleet is wrong: not {least} or later");
            self.events.open_reports.retain(|report| report.cursor.time >= covered_to);
        }
        if let Some(report) = self.events.open_reports.iter().rfind(|report| report.cursor.time == covered_to) {
            self.reached_at = self.reached_at.max(Some(report.at));
            self.confirmed_at = self.confirmed_at.max(report.vouches.then_some(report.at));
        }
        if self.versions.last().is_none_or(|last| last.fleet != source.fleet) {
            self.versions.push(Cursor { time: covered_to, fleet: source.fleet, ..cursor });
        }
        self.covered_to = covered_to;
        ensure!(
            source.readings == self.facts.len() as u64,
            "readings are miscounted: {} are covered",
            self.facts.len()
        );
        Ok(())
    }

    /// Takes in the records from the last mark to this cursor's.
    fn count(&mut self, cursor: Cursor, entry: &roster::Depot, ledger: &mut Ledger) -> Result<()> {
        let is_its_only_log = self.events.disk_faults == 0 && !self.events.roots_were_restored;
        for mark in self.events.written.between(self.mark(), cursor.mark())? {
            let line = self.events.written.get(mark).expect("it was just traced").clone();
            let Line { logged_at, at, fleet, .. } = line;
            ensure!(logged_at <= cursor.time, "a record is covered before its log time: {line:?}");
            self.log.push((logged_at, mark));
            let Some(reading) = line.reading() else { continue };
            ensure!(logged_at > self.covered_to, "a reading appeared in covered time: {line:?}");
            let sensor = &entry.sensors[usize::from(reading.sensor)];
            if let Err(Record::Pending { doubt, .. }) = line.record {
                ledger.keep((sensor.id, reading.time), doubt);
                continue;
            }
            ensure!(!self.is_listed_as_lost(logged_at), "a reading counts in a range that is lost: {line:?}");
            ledger.count((sensor.id, reading.time), reading.value).with_context(|| format!("{line:?}"))?;
            ensure!(
                sensor.moved_at.is_none_or(|at| reading.time <= at),
                "a reading counts where its sensor had left: {line:?}"
            );
            ensure!(
                !is_its_only_log || fleet >= self.version_at(self.covered_to),
                "a source's fleet is wrong: it was ahead of {line:?}"
            );
            // "They match the receipts, except that a lost or copied disk, or a move, may make a reading count once elsewhere or later."
            let has_moved = || {
                let has_come = sensor.labels.depot != Node::Depot(sensor.id.depot).to_string();
                has_come || entry.sensors.iter().any(|it| it.id == sensor.id && it.moved_at.is_some())
            };
            let receipt = ledger.first_logged_at((sensor.id, reading.time));
            ensure!(
                receipt.is_none_or(|it| it == logged_at) || self.may_have_rebased() || has_moved(),
                "a reading counts at another log time than its receipt's: {line:?}, not {receipt:?}"
            );
            let device = entry.device(&sensor.name).expect("it has that name");
            let fact =
                self.add_fact(Logged { reading, device, fleet, logged_at, mark, at }, !sensor.is_working_in(fleet));
            let neighbours = fact.next.map(|next| (fact.previous, next));
            let logged = match line.record {
                Err(Record::Late { before, after, .. }) => Some((before, after)),
                _ => None,
            };
            let numbers = [fact.previous, Some(reading), fact.next].into_iter().flatten().map(|it| it.sensor);
            ensure!(!is_its_only_log || numbers.is_sorted(), "a sensor's numbers fall as time rises: {line:?}");
            ensure!(logged == neighbours, "a reading has the wrong neighbours: {line:?}, and not {neighbours:?}");
        }
        Ok(())
    }

    /// The log times that are the first after one at which a log says that it went on from another disk's, or at which it says so.
    fn after_resets(&self) -> impl Iterator<Item = Time> {
        self.events
            .written
            .lines()
            .filter_map(
                |it| if let Err(Record::Reset { at, .. }) = it.record { Some([at + 1, it.logged_at]) } else { None },
            )
            .flatten()
    }

    /// No covered time can be listed. So a reading that was destroyed at one which another disk has covered is listed at the next.
    pub fn lists_destroyed(&self, logged_at: Time) -> bool {
        // A disk that is damaged to its end cannot tell a clone's log from its own, and so logs no reset.
        let of_clones = self.reports().iter().filter(|_| self.events.was_cloned).map(|it| it.cursor.time + 1);
        self.is_listed_as_lost(logged_at)
            || self.has_reset_before(logged_at)
                && self.after_resets().any(|at| at > logged_at && self.is_listed_as_lost(at))
            || { of_clones }.any(|at| at > logged_at && self.lost.iter().any(|range| range.0 == at))
    }

    /// "`reset_at` is no later than the first reading that may be gone."
    pub fn has_reset_before(&self, logged_at: Time) -> bool {
        self.resets.iter().any(|&at| at < logged_at)
    }

    /// The pending readings that the plan had taken from the depot before a break, each with the first log time after that break, and its own.
    pub fn pending_in_holes(&self) -> impl Iterator<Item = (Reading, Time, Time)> {
        self.breaks.iter().flat_map(|&(end, _)| {
            let covered =
                self.log.iter().take_while(move |it| it.0 <= end).filter_map(|it| self.events.written.get(it.1));
            covered.filter(|it| it.was_taken_away || self.events.was_cloned).filter_map(move |it| match it.record {
                Err(Record::Pending { reading, .. }) => Some((reading, end + 2, it.logged_at)),
                _ => None,
            })
        })
    }

    /// Whether this millisecond may be listed for either of those.
    fn may_stand_for_earlier_loss(&self, time: Time) -> bool {
        self.events.damage.iter().any(|gap| gap.after < time) && self.after_resets().any(|at| at == time)
            || self.pending_in_holes().any(|it| it.1 == time)
    }

    /// A range may be listed only where a log was really destroyed, and may take in no reading that was spared.
    fn follow_losses(&mut self, source: &Source) -> Result<()> {
        ensure!(
            self.lost.iter().all(|range| source.lost.iter().any(|it| it.0 <= range.0 && range.1 <= it.1)),
            "a loss was forgotten: {:?}",
            self.lost
        );
        let Events { written, damage, trimmed_to, roots_were_restored, out_of_reach, .. } = &self.events;
        let trimmed_to = trimmed_to.filter(|_| *roots_were_restored);
        for &(from, to) in source.lost.iter().filter(|range| !self.lost.contains(range)) {
            if from == to && self.may_stand_for_earlier_loss(from) {
                continue;
            }
            let has_cause = out_of_reach.iter().any(|it| it.0 <= to && from <= it.1)
                || damage.iter().any(|gap| gap.after < to && from <= gap.to);
            // A clone may have logged in the same times, and knows nothing of this.
            let lists_it =
                |it: &&Line| matches!(it.record, Err(Record::Lost { from: a, to: b }) if a <= to && from <= b);
            let machines = Vec::from_iter(written.lines().filter(lists_it).map(|it| it.machine));
            let is_meant = |it: &&Line| machines.is_empty() || machines.contains(&it.machine);
            let lines = written.lines().filter(|it| (from..=to).contains(&it.logged_at)).filter(is_meant);
            let mut readings = lines.filter(|it| it.reading().is_some());
            // A slow clock dates new readings among those that damage to the log's end may have taken. They must be logged again later.
            let was_moved_out = |line: &Line| {
                damage.iter().any(|gap| gap.to == Time::MAX && (from - 1..line.logged_at).contains(&gap.after))
                    && line.was_dated_slow()
                    && written.lines().any(|it| it.logged_at > to && it.reading() == line.reading())
            };
            // An image's own readings leave the times that another disk has covered, at a rebase that comes before any loss of those.
            // So do those that damage has spared within a hole, at its break.
            let listed_at = written.lines().filter(lists_it).map(|it| it.at).min();
            let ends_it = |it: &Line| matches!(it.record, Err(Record::Break { .. })) && it.logged_at == to + 1;
            let was_given_up = damage.is_empty() || written.lines().any(|it| ends_it(it) && Some(it.at) < listed_at);
            let had_left = |line: &Line| {
                let is_again = |it: &Line| it.logged_at > to && it.reading() == line.reading();
                was_given_up && written.lines().any(|it| is_again(it) && Some(it.at) < listed_at)
            };
            let is_narrow = readings
                .all(|it| it.was_taken_away || Some(it.logged_at) <= trimmed_to || was_moved_out(it) || had_left(it));
            ensure!(has_cause && is_narrow, "a loss is wider than its damage: {damage:?}");
        }
        self.lost.clone_from(&source.lost);
        Ok(())
    }

    /// `reset_at` is a time that another disk had reached, or that of a break.
    fn follow_resets(&mut self, source: &Source, cursor: Cursor) -> Result<()> {
        if source.reset_at == self.resets.last().copied() {
            return Ok(());
        }
        let mut reports =
            self.reports().iter().filter(|it| Some(it.cursor.time + 1) >= source.reset_at).map(|it| it.disk);
        let has_two_disks = reports.next().is_some_and(|first| reports.any(|disk| disk != first));
        let was_put_back = source.reset_at.is_some_and(|at| self.events.put_back_to.contains(&at));
        ensure!(
            has_two_disks || was_put_back || cursor.is_at_break(),
            "a reset without a lost disk: after {:?}",
            self.resets
        );
        let stands_for = match cursor.is_at_break() && cursor.pending > 0 {
            true => Some(cursor.time - 1),
            false => source.reset_at.map(|at| self.last_noticed_with(at)),
        };
        let is_new = self.reset_to < stands_for && source.reset_at <= stands_for && stands_for <= source.covered_to;
        ensure!(is_new, "reset_at is wrong: after {:?}", self.resets);
        self.resets.extend(source.reset_at);
        self.reset_to = stands_for;
        Ok(())
    }

    /// The latest reset that a damaged disk logged in one batch with this one.
    fn last_noticed_with(&self, at: Time) -> Time {
        let resets = self.events.written.lines().filter(|_| !self.events.damage.is_empty());
        let resets = Vec::from_iter(resets.filter_map(|it| match it.record {
            Err(Record::Reset { at, noticed_at }) => Some((at, (it.logged_at, noticed_at))),
            _ => None,
        }));
        let is_with_it = |it: &&(Time, _)| resets.contains(&(at, it.1));
        resets.iter().filter(is_with_it).map(|it| it.0).fold(at, Time::max)
    }
}

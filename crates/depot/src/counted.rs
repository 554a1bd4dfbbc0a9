//! The log as it counts from one cursor on.
//!
//! The part of a gap that lies after the cursor can never be reported, so it is **left out**: here it looks as if nothing
//! had been logged then, and a sensor's `previous` and last reading skip over it. The part before the cursor has been
//! counted, unless the cursor lists it as lost. That part is still shown as a gap, and the evaluator refuses any work
//! that would need it.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{
    Batch, BatchVisitor, Evaluator, Gap, Layout, Log, Logged, Reading, Remnant, SensorNo, Time, Tip, Visitor, gone,
    is_gone,
};

use super::counting_history::CountingHistory;
use super::settled::Settled;
use super::settlement::{Search, Settlement};
use tiertrack_protocol::{Cursor, Losses, LostRange};

#[derive(Clone)]
pub(super) struct Counted<'a> {
    pub log: Settled<'a>,
    layout: &'a Layout,
    cursor: Cursor,
    gaps: Vec<Gap>,
    /// In order: those that the cursor lists or once did, and then those that lie ahead of it.
    left_out: Vec<LostRange>,
    /// Before this log time, `left_out` may be incomplete.
    known_from: Time,
    /// A log time, and each sensor's last reading that counts by then.
    lasts: Option<(Time, Vec<Option<Logged>>)>,
}

impl<'a> Counted<'a> {
    pub fn new(log: &'a dyn Log, layout: &'a Layout, cursor: Cursor, history: &'a CountingHistory) -> Counted<'a> {
        let log = Settled { log, settlement: history.settlement(cursor.floor) };
        let (gaps, older) = (log.gaps(), history.losses_before(cursor));
        let known_from = cursor.losses.oldest_if_full().filter(|_| older.is_none()).map_or(Time::MIN, |it| it.0);
        let mut left_out = Vec::from_iter(older.into_iter().flatten().copied().chain(cursor.losses.ranges()));
        let at = |time| log.settlement.map_or(time, |settlement| settlement.counted_at(time));
        let unplaced = history.unplaced.iter().map(|&(from, to)| Gap { after: at(from) - 1, to: at(to), newest: -1 });
        // What was logged again shares its new times with readings that count, and `reset_at` stands for a cut there.
        let cuts = log.log.cut_ends().into_iter().filter(|cut| at(cut.after + 1) == cut.after + 1);
        let mut ahead =
            Vec::from_iter(gaps.iter().copied().chain(unplaced).chain(cuts).filter(|gap| gap.to > cursor.time));
        ahead.sort_unstable();
        for gap in ahead {
            match left_out.last_mut().filter(|last| last.1 > cursor.time && gap.after <= last.1) {
                Some(last) => last.1 = last.1.max(gap.to),
                None => left_out.push((gap.after.max(cursor.time) + 1, gap.to)),
            }
        }
        Counted { log, layout, cursor, gaps, left_out, known_from, lasts: None }
    }

    /// Damage may have taken what comes before a range too, after it was counted. An evaluator that has passed the range still has
    /// the reading that a quiet sensor's next one skips back to. It must have counted what this does.
    pub fn with_lasts_of(self, evaluator: &Evaluator) -> Counted<'a> {
        let lasts = || (0..=SensorNo::MAX).take(self.layout.sensors.len()).map(|no| evaluator.last(no)).collect();
        Counted { lasts: (!self.left_out.is_empty()).then(|| (evaluator.time(), lasts())), ..self }
    }

    fn ahead(&self) -> impl Iterator<Item = LostRange> {
        self.left_out.iter().copied().filter(|range| range.0 > self.cursor.time)
    }

    /// How far the next report may go towards `to`. A cursor never falls inside a range, and keeps each range until the
    /// root has `confirmed` it, since a hub passes on only the newest cursor.
    pub fn limit(&self, to: Time, confirmed: Time) -> Time {
        let mut losses = self.cursor.losses;
        for range in self.ahead().take_while(|range| range.0 <= to) {
            if range.1 > to || losses.oldest_if_full().is_some_and(|oldest| oldest.1 > confirmed) {
                return range.0 - 1;
            }
            losses.push(range);
        }
        to
    }

    /// The first time from `time` on at which a cursor can be.
    pub fn end_of_range(&self, time: Time) -> Time {
        self.range_at(time).map_or(time, |range| range.1)
    }

    /// What a cursor at `time` has to say.
    pub fn losses_at(&self, time: Time) -> io::Result<Losses> {
        let (damaged_files, is_settled) = (self.log.log.damaged_files(), self.log.settlement.is_some());
        let revived_after = self.log.settlement.and_then(|it| it.revived_after());
        let mut losses = Losses { damaged_files, is_settled, revived_after, ..self.cursor.losses };
        self.ahead().take_while(|range| range.1 <= time).for_each(|range| losses.push(range));
        let search = Search { log: self.log.log, gaps: self.log.log.gaps() };
        let passed = self.cursor.mark.map_or(0, |_| self.log.logged_by(self.cursor.time))..self.log.logged_by(time);
        for &gap in search.gaps.iter().filter(|gap| gap.after >= 0 && gap.after < gap.to) {
            if passed.start < gap.to && gap.after < passed.end && search.takes_for_empty(gap)? {
                losses.short_at = Some(gap.after + 1);
            }
        }
        if is_settled {
            self.replay_readings(self.cursor.time, time, &mut |_, batch| {
                losses.oldest = batch.iter().map(|it| it.reading.time).chain(losses.oldest).min();
                ControlFlow::Continue(())
            })?;
        }
        Ok(losses)
    }

    /// A time no later than `time` at which to trim, so that whatever skips over a range can still find what is before it.
    pub fn trimmable(&self, mut time: Time) -> io::Result<Time> {
        for &(from, to) in self.left_out.iter().rev().filter(|range| range.0 - 1 > self.cursor.floor.logged_at) {
            if time >= from {
                let lasts = self.log.tip_at((time - 1).max(to))?.last.into_iter().zip(0..=SensorNo::MAX);
                let mut working = lasts.filter(|&(_, sensor)| !self.is_retired(sensor)).filter_map(|(last, _)| last);
                if time <= to || working.any(|last| (from..=to).contains(&last.logged_at)) {
                    time = from - 1;
                }
            }
        }
        Ok(time)
    }

    /// Like [`Log::replay`], for a reader that has no use for `previous`, and so need not fail for want of it.
    pub fn replay_readings(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        self.log.replay(after, to, &mut |logged_at, batch| match self.range_at(logged_at) {
            Some(_) => ControlFlow::Continue(()),
            None => visit(logged_at, batch),
        })
    }

    fn range_at(&self, time: Time) -> Option<LostRange> {
        self.left_out.iter().copied().find(|range| (range.0..=range.1).contains(&time))
    }

    fn is_retired(&self, sensor: SensorNo) -> bool {
        usize::from(sensor) >= self.layout.sensors.len()
            || self.layout.is_over(sensor, self.cursor.fleet, self.cursor.time)
    }

    /// The log's own tip, which need not be read where nothing is above the floor.
    fn logged_tip(&self, time: Time) -> io::Result<Tip> {
        if time <= self.cursor.floor.logged_at { Ok(Tip::default()) } else { self.log.tip_at(time) }
    }

    /// The `previous` of a reading at `logged_at`, which in the log itself follows `before`.
    fn previous(&self, logged_at: Time, sensor: SensorNo, before: Option<Logged>) -> io::Result<Option<Logged>> {
        self.skip_back(sensor, before).or_else(|error| {
            let is_between = |time: Time| before.is_some_and(|it| (it.logged_at..logged_at).contains(&time));
            let lasts = self.lasts.as_ref().filter(|it| is_gone(&error) && is_between(it.0));
            lasts.and_then(|it| it.1.get(usize::from(sensor)).copied()).ok_or(error)
        })
    }

    /// A sensor's last reading that counts, of `reading` and those before it.
    fn skip_back(&self, sensor: SensorNo, mut reading: Option<Logged>) -> io::Result<Option<Logged>> {
        while let Some((from, _)) = reading.and_then(|reading| self.range_at(reading.logged_at)) {
            reading = match self.logged_tip(from - 1) {
                Err(error) if is_gone(&error) && self.is_retired(sensor) => None,
                tip => tip?.last.get(usize::from(sensor)).copied().flatten(),
            };
        }
        // Nothing says whether a damaged stretch from before `known_from` was counted.
        let is_in_doubt = |time: Time| {
            (self.cursor.floor.logged_at + 1..self.known_from).contains(&time)
                && self.gaps.iter().any(|gap| gap.after >= 0 && gap.holds(time))
        };
        match reading {
            Some(reading) if is_in_doubt(reading.logged_at) && !self.is_retired(sensor) => Err(gone(reading.logged_at)),
            _ => Ok(reading),
        }
    }
}

impl Log for Counted<'_> {
    fn tip_at(&self, time: Time) -> io::Result<Tip> {
        let mut tip = self.logged_tip(self.range_at(time).map_or(time, |range| range.0 - 1))?;
        for (last, sensor) in tip.last.iter_mut().zip(0..=SensorNo::MAX) {
            *last = self.skip_back(sensor, *last)?;
        }
        Ok(tip)
    }

    fn replay(&self, after: Time, to: Time, visit: &mut Visitor) -> io::Result<()> {
        if self.left_out.is_empty() {
            return self.log.replay(after, to, visit);
        }
        let mut outcome = Ok(());
        self.log.replay(after, to, &mut |logged_at, batch| {
            if self.range_at(logged_at).is_some() {
                return ControlFlow::Continue(());
            }
            let mut batch = batch.to_vec();
            outcome = batch.iter_mut().try_for_each(|replayed| {
                let Reading { sensor, time, .. } = replayed.reading;
                let can_precede =
                    |it: &Logged| self.log.settlement.is_none_or(|by| by.can_precede(sensor, it.time, time));
                self.previous(logged_at, sensor, replayed.previous)
                    .map(|last| replayed.previous = last.filter(can_precede))
            });
            if outcome.is_ok() { visit(logged_at, &batch) } else { ControlFlow::Break(()) }
        })?;
        outcome
    }

    /// As they are on disk, whether or not they count.
    fn batches(&self, after: Time, to: Time, visit: &mut BatchVisitor) -> io::Result<()> {
        self.log.log.batches(after, to, visit)
    }

    fn outdated_before(&self) -> Vec<(SensorNo, Time)> {
        self.log.settlement.map(Settlement::outdated_before).unwrap_or_default()
    }

    fn overtaken(&self) -> Vec<(SensorNo, Time)> {
        self.log.settlement.map(Settlement::overtaken).unwrap_or_default()
    }

    /// Only the parts that have been counted.
    fn gaps(&self) -> Vec<Gap> {
        let mut gaps = self.gaps.clone();
        for &(from, to) in &self.left_out {
            let sides = |gap: Gap| [Gap { to: gap.to.min(from - 1), ..gap }, Gap { after: gap.after.max(to), ..gap }];
            gaps = gaps.into_iter().flat_map(sides).filter(|gap| gap.after < gap.to).collect();
        }
        gaps
    }

    /// A gap's newest reading is all that is known of it. Trimming up to a later time would make more of the log look as new.
    fn before(&self, reading_time: Time) -> Time {
        let reaching = self.gaps.iter().filter(|gap| gap.newest >= reading_time);
        reaching.map(|gap| gap.after).fold(self.log.before(reading_time), Time::min)
    }

    fn last_time(&self) -> Option<Time> {
        self.log.log.last_time()
    }

    fn tip(&self) -> &Tip {
        self.log.log.tip()
    }

    fn contains(&self, reading: Reading) -> io::Result<bool> {
        self.log.log.contains(reading)
    }

    /// It was made from the log as it counted then. Restored roots may have left out some of that.
    fn remnant(&self, sensor: SensorNo) -> io::Result<Option<Remnant>> {
        Ok(self.log.log.remnant(sensor)?.map(|mut remnant| {
            if let Some(place) = remnant.readings.iter().position(|it| self.range_at(it.logged_at).is_some()) {
                remnant.readings.truncate(place);
                remnant.is_whole = false;
            }
            remnant
        }))
    }

    fn note(&self) -> Option<&[u8]> {
        self.log.log.note()
    }

    fn append_batch(&mut self, _: Batch) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn trim(&mut self, _: Time) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn save_note(&mut self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

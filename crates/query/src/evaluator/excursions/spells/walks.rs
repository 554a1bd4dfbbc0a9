//! Reads causes' spells from the log, backward by the readings' own times.
//!
//! All the causes of a step go back side by side. So each segment is decoded about once, however many of them defrost together.

use std::collections::BinaryHeap;
use std::io;

use super::{Cover, Covers, Group, LONG_AGO};
use crate::evaluator::excursions::late::unless_gone;
use crate::evaluator::series::Numbered;
use crate::{Logged, SensorNo, Time};

/// They take about 30 MB.
const WALKS_AT_ONCE: usize = 1 << 17;

/// For the covers that are right for a range of `starts`, over what was logged by some time.
#[derive(Clone, Copy)]
pub(super) struct Ask<'a> {
    pub group: &'a Group<'a>,
    pub starts: (Time, Time),
    pub logged_by: Time,
}

/// Gives each walk the time that it has gone back to, latest first, for as long as its `step` gives another.
fn side_by_side(
    begin_at: impl Iterator<Item = Time>,
    mut step: impl FnMut(usize, Time) -> io::Result<Option<Time>>,
) -> io::Result<()> {
    let mut next = BinaryHeap::from_iter(begin_at.zip(0..));
    while let Some((time, place)) = next.pop() {
        if let Some(earlier) = step(place, time)? {
            assert!(earlier < time, "a walk through a cause's readings has not gone back");
            next.push((earlier, place));
        }
    }
    Ok(())
}

/// For each turn of a cause, the earliest start that it can bear on: no spell that goes on there began sooner.
pub(super) fn earliest_starts(turns: &[(&Group, SensorNo, Time)], logged_by: Time) -> io::Result<Vec<Time>> {
    let mut earliest = Vec::from_iter(turns.iter().map(|(group, _, time)| time - group.unless.at_most));
    side_by_side(turns.iter().map(|it| it.2 + 1), |place, time| {
        let (group, sensor, _) = &turns[place];
        let reading = unless_gone(group.log.reading_before(group.relabels.stay(sensor), time, logged_by))?.flatten();
        let Some(reading) = reading.filter(|it| earliest[place] < it.time) else { return Ok(None) };
        if group.may_hold(reading.sensor, reading.logged) {
            return Ok(Some(reading.time));
        }
        earliest[place] = reading.time;
        Ok(None)
    })?;
    Ok(earliest)
}

/// Each cause's `later` readings are taken to be logged too. Those are in order, and newer than any that it has in the log.
pub(super) fn covers(asks: &[Ask], later: &dyn Fn(SensorNo) -> Vec<Logged>) -> io::Result<Vec<Covers>> {
    let mut found = vec![(Vec::new(), Vec::new()); asks.len()];
    let all = asks.iter().enumerate().flat_map(|(no, &ask)| ask.group.stays.iter().map(move |stay| (no, ask, *stay)));
    let mut all = all.map(|(no, ask, stay)| (no, Walk::new(ask, stay))).peekable();
    while all.peek().is_some() {
        let (numbers, mut walks): (Vec<_>, Vec<_>) = all.by_ref().take(WALKS_AT_ONCE).unzip();
        let begin_at = Vec::from_iter(walks.iter().map(Walk::begins_at));
        side_by_side(begin_at.into_iter(), |place, time| walks[place].step(time, later))?;
        for (no, walk) in numbers.into_iter().zip(walks) {
            let (sure, doubtful) = &mut found[no];
            doubtful.push(walk.finish(sure));
        }
    }
    Ok(found.into_iter().map(|(sure, doubtful)| Covers { sure: Cover::of(sure), doubtful }).collect())
}

struct Walk<'a> {
    ask: Ask<'a>,
    stay: &'a [SensorNo],
    /// It is judged once its `previous` is known.
    oldest: Option<Numbered>,
    /// The reading after that, and whether it is in a spell.
    judged: Option<(Numbered, bool)>,
    /// The start and the end of each, newest first.
    spells: Vec<(Time, Time)>,
    has_met_first: bool,
}

impl<'a> Walk<'a> {
    fn new(ask: Ask<'a>, stay: &'a [SensorNo]) -> Walk<'a> {
        Walk { ask, stay, oldest: None, judged: None, spells: Vec::new(), has_met_first: false }
    }

    /// A spell that begins by the last start counts for no longer than to just before this.
    fn begins_at(&self) -> Time {
        self.ask.starts.1 + self.ask.group.unless.at_most + 1
    }

    /// Reads the reading before `time`, unless it has enough.
    fn step(&mut self, time: Time, later: &dyn Fn(SensorNo) -> Vec<Logged>) -> io::Result<Option<Time>> {
        let Ask { group: Group { log, .. }, logged_by, .. } = self.ask;
        if time == self.begins_at() {
            let sensor = self.stay[self.stay.len() - 1];
            match unless_gone(log.reading_after(self.stay, time - 1, logged_by))?.flatten() {
                Some(next) => self.add(next),
                None => later(sensor).into_iter().rev().for_each(|logged| self.add(Numbered { sensor, logged })),
            }
        }
        let found = if self.has_enough() { None } else { unless_gone(log.reading_before(self.stay, time, logged_by))? };
        self.has_met_first = found == Some(None);
        Ok(found.flatten().inspect(|&reading| self.add(reading)).map(|it| it.time))
    }

    /// Whether no earlier spell can explain the first start.
    fn has_enough(&self) -> bool {
        let Ask { group, starts: (from, _), .. } = self.ask;
        self.judged.is_some_and(|it| it.0.time < from - group.unless.reach())
            || self
                .oldest
                .is_some_and(|it| it.time < from - group.unless.grace && !group.may_hold(it.sensor, it.logged))
    }

    fn add(&mut self, previous: Numbered) {
        if let Some(reading) = self.oldest.replace(previous) {
            self.judge(reading, self.ask.group.holds(reading, Some(previous.logged)));
        }
    }

    fn judge(&mut self, reading: Numbered, holds: bool) {
        let (Ask { group, logged_by, .. }, next) = (self.ask, self.judged.replace((reading, holds)));
        if !holds {
            return;
        }
        let end = match next {
            _ if group.was_silent(reading, next.as_ref().map(|it| &it.0), logged_by) => {
                reading.time + group.silent_after(reading.sensor)
            }
            None => Time::MAX,
            Some((next, false)) => next.time,
            Some((_, true)) => self.spells.pop().expect("the next reading is in a spell").1,
        };
        self.spells.push((reading.time, end));
    }

    /// Adds each spell's start and the end of its grace. Returns the most that one may explain whose start was not reached.
    fn finish(mut self, sure: &mut Vec<(Time, Time)>) -> Option<Time> {
        let (Ask { group, starts: (from, _), .. }, first) = (self.ask, self.oldest?);
        let (grace, at_most) = (group.unless.grace, group.unless.at_most);
        let holds = group.holds(first, None) || !self.has_met_first && group.reads_previous(first.sensor);
        self.judge(first, holds);
        // A spell that was going on at the first of these readings may be any age.
        let old_end = (!self.has_met_first).then(|| self.spells.pop_if(|_| holds).map_or(first.time, |it| it.1));
        let spells = self.spells.into_iter().chain(old_end.map(|end| (LONG_AGO, end)));
        sure.extend(spells.map(|(start, end)| (start, end.min(start + at_most) + grace)));
        old_end.map(|end| end.min(first.time + at_most) + grace).filter(|&until| from <= until)
    }
}

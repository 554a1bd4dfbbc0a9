//! A depot's side of drill-down. History is read a piece at a time, between reports.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Evaluator, Log, SensorNo, Side, Sought, Time};

use super::numbering::Numbering;
use tiertrack_protocol::Selector;
use tiertrack_protocol::inquiry::{Question, Sample, Stretches};
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::rejections::Rejections;

/// Some tens of milliseconds of work.
const PIECE: usize = 200_000;
/// A search for late readings may decode a segment for each batch that it finds some in.
const LATE_BATCHES: usize = 16;
/// Further questions go unanswered, and the depot is named as unreachable.
const MOST_WAITING: usize = 4;

struct Task {
    id: u64,
    question: Question,
    only: Selector,
    /// The log time read up to.
    read_to: Option<Time>,
    /// The stays, each by its last number, whose readings in order have passed the period. A later stay's may be older than an earlier one's.
    passed: BTreeSet<SensorNo>,
    /// Once all its readings in order have passed the period: the numbers that may have late ones after that, and the time reached in each.
    late: Option<Vec<(SensorNo, Time)>>,
    stretches: Option<Stretches>,
}

#[derive(Default)]
pub(super) struct DrillDown(VecDeque<Task>);

impl DrillDown {
    pub fn ask(&mut self, id: u64, question: Question, only: Selector) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back(Task { only, ..Task::new(id, question) });
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.0.is_empty()
    }

    /// Does one piece of work, and returns the answer if that finishes one.
    pub fn work(
        &mut self,
        log: &dyn Log,
        numbering: &Numbering,
        evaluator: &Evaluator,
        rejections: impl FnOnce() -> Rejections,
    ) -> io::Result<Option<DepotToHub>> {
        let Some(mut task) = self.0.pop_front() else { return Ok(None) };
        let (question, layout) = (task.question, &numbering.layout);
        let last_of = |no| {
            let (sensor, last) = numbering.at_root(no).zip(evaluator.current(no))?;
            Some(Sample { sensor, time: last.time, least: last.value, greatest: last.value })
        };
        let mut samples: Vec<Sample> = match question {
            Question::Units { cell, .. } => {
                let measure = (0..).zip(&layout.measures).find(|(_, m)| m.feeds.iter().any(|feed| feed.cell == cell));
                let sensors = measure.map(|(no, _)| evaluator.contributors(no, layout.version)).unwrap_or_default();
                sensors.into_iter().filter_map(last_of).collect()
            }
            Question::Latest => {
                let working = (0..=SensorNo::MAX).zip(&layout.sensors).filter(|(_, sensor)| sensor.retired.is_none());
                let is_own = own_numbers(numbering, &task.only);
                working.filter(|it| is_own(it.0)).filter_map(|(no, _)| last_of(no)).collect()
            }
            Question::Pending(..) | Question::Unarchived { .. } => return Ok(None),
            Question::Rejections => return Ok(Some(DepotToHub::Rejections { id: task.id, rejections: rejections() })),
            Question::History { .. } if task.read_piece(log, numbering)? => {
                task.stretches.iter().flat_map(Stretches::samples).collect()
            }
            Question::History { .. } => {
                self.0.push_back(task);
                return Ok(None);
            }
        };
        let lacks_some = matches!(question, Question::History { from, to, .. } if may_lack(log, from, to));
        let truncated = question.select(&mut samples, |sample| *sample) || lacks_some;
        Ok(Some(DepotToHub::Tell { id: task.id, samples, truncated }))
    }
}

/// The roots ask only a depot that the token may see, so any that it names can stand for this one.
fn own_numbers<'a>(numbering: &'a Numbering, only: &'a Selector) -> impl Fn(SensorNo) -> bool {
    numbering.admitted(only.get("depot").and_then(|names| names.first()).map_or("", |name| name), only)
}

/// A lost disk may have gone on logging until this one's first reading after the reset, and so may have had any between that and
/// the newest that was covered.
fn may_lack(log: &dyn Log, from: Time, to: Time) -> bool {
    let has_read_since =
        |at| log.tip_at(from).is_ok_and(|tip| tip.last.iter().flatten().any(|last| last.logged_at > at));
    let was_newer = |at| log.tip_at(at).is_ok_and(|tip| tip.newest() >= Some(to));
    log.gaps().iter().any(|gap| from <= gap.newest)
        || log.tip().facts.reset_at.is_some_and(|at| !was_newer(at) && !has_read_since(at))
}

/// The same history, for someone at the depot.
pub struct HistoryRead(Task);

impl<L: Log> super::Depot<L> {
    /// It has the readings that were logged under `only`'s labels. `None` if it has never had such a sensor.
    pub fn begin_history(
        &self,
        (name, only): (&str, Selector),
        (from, to): (Time, Time),
        points: u16,
    ) -> Option<HistoryRead> {
        let sensor = self.numbering.at_root(*self.numbering.all_of_name(name).last()?)?;
        Some(HistoryRead(Task { only, ..Task::new(0, Question::History { sensor, from, to, points }) }))
    }

    /// Reads one piece. After the last it returns the samples, and whether the log may lack some of the period.
    pub fn read_history(&self, HistoryRead(task): &mut HistoryRead) -> io::Result<Option<(Vec<Sample>, bool)>> {
        let is_done = task.read_piece(&self.log, &self.numbering)?;
        let lacks_some = |it: &Stretches| may_lack(&self.log, it.period().start, it.period().end - 1);
        Ok(task.stretches.as_ref().filter(|_| is_done).map(|it| (it.samples().collect(), lacks_some(it))))
    }
}

impl Task {
    fn new(id: u64, question: Question) -> Task {
        let (only, passed) = Default::default();
        Task { id, question, only, read_to: None, passed, late: None, stretches: Stretches::of(question) }
    }

    /// Returns whether that was the last piece.
    fn read_piece(&mut self, log: &dyn Log, numbering: &Numbering) -> io::Result<bool> {
        let (Question::History { sensor, from, to, .. }, Some(stretches)) = (self.question, &mut self.stretches) else {
            return Ok(true);
        };
        let Some(no) = numbering.in_log(sensor) else { return Ok(true) };
        let mut numbers = numbering.all_of_name(&numbering.layout.sensors[usize::from(no)].name).to_vec();
        let is_own = own_numbers(numbering, &self.only);
        numbers.retain(|&no| is_own(no));
        let after = *self.read_to.get_or_insert_with(|| log.before(from));
        if let Some(late) = &mut self.late {
            return read_late(log, after, late, stretches);
        }
        let last = numbers.iter().filter_map(|&no| log.tip().last_of(no)).map(|it| it.logged_at).max();
        let last = last.or(log.tip().facts.broke.map(|it| it.logged_at)).unwrap_or(after);
        let ends = Vec::from_iter(numbers.iter().map(|&no| (no, log.tip().last_of(no).map(|it| it.logged_at))));
        let (mut read, mut has_more, stay) = (0, false, |no| numbering.relabels.last(no));
        log.batches(after, last.max(after), &mut |_, batch| {
            let is_done =
                |&(no, end): &(_, Option<Time>)| self.passed.contains(&stay(no)) || end < Some(batch.logged_at);
            let has_passed = !self.passed.is_empty() && ends.iter().all(is_done);
            if (has_passed || read >= PIECE) && self.read_to != Some(batch.logged_at) {
                has_more = !has_passed;
                return ControlFlow::Break(());
            }
            (read, self.read_to) = (read + batch.len(), Some(batch.logged_at));
            for reading in batch.counted().filter(|it| numbers.contains(&it.sensor)) {
                self.passed.extend((reading.time > to).then(|| stay(reading.sensor)));
                stretches.add(reading.time, reading.value);
            }
            ControlFlow::Continue(())
        })?;
        let has_late = |no: &&SensorNo| log.tip().facts.late.get(no).copied() > self.read_to;
        self.late =
            (!has_more).then(|| numbers.iter().filter(has_late).map(|&no| (no, from.saturating_sub(1))).collect());
        Ok(self.late.as_ref().is_some_and(Vec::is_empty))
    }
}

/// Adds some of the readings of the period that were logged `after` a time. Returns whether that was all.
fn read_late(
    log: &dyn Log,
    after: Time,
    left: &mut Vec<(SensorNo, Time)>,
    stretches: &mut Stretches,
) -> io::Result<bool> {
    let (mut read, mut batches) = (0, BTreeSet::new());
    while let Some((sensor, time)) = left.pop_if(|_| read < PIECE / 10 && batches.len() < LATE_BATCHES) {
        let next = log.nearest_kept(Sought { sensor, time, side: Side::After, after, to: Time::MAX })?;
        if let Some(next) = next.filter(|it| stretches.period().contains(&it.time)) {
            stretches.add(next.time, next.value);
            left.push((sensor, next.time));
            batches.insert(next.logged_at);
            read += 1;
        }
    }
    Ok(left.is_empty())
}

//! A depot's side of drill-down. History is read a piece at a time, between reports.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Evaluator, Log, SensorNo, Time};

use super::numbering::Numbering;
use tiertrack_protocol::inquiry::{Question, Sample, Stretches};
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::rejections::Rejections;

/// Some tens of milliseconds of work.
const PIECE: usize = 200_000;
/// Further questions go unanswered, and the depot is named as unreachable.
const MOST_WAITING: usize = 4;

struct Task {
    id: u64,
    question: Question,
    /// The log time read up to.
    read_to: Option<Time>,
    stretches: Option<Stretches>,
}

#[derive(Default)]
pub(super) struct DrillDown(VecDeque<Task>);

impl DrillDown {
    pub fn ask(&mut self, id: u64, question: Question) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back(Task { id, question, read_to: None, stretches: Stretches::of(question) });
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
                working.filter_map(|(no, _)| last_of(no)).collect()
            }
            Question::Pending(..) => return Ok(None),
            Question::Rejections => return Ok(Some(DepotToHub::Rejections { id: task.id, rejections: rejections() })),
            Question::History { .. } if task.read_piece(log, numbering)? => {
                task.stretches.iter().flat_map(Stretches::samples).collect()
            }
            Question::History { .. } => {
                self.0.push_back(task);
                return Ok(None);
            }
        };
        let lacks_some =
            matches!(question, Question::History { from, .. } if log.gaps().iter().any(|gap| from <= gap.newest));
        let truncated = question.select(&mut samples, |sample| *sample) || lacks_some;
        Ok(Some(DepotToHub::Tell { id: task.id, samples, truncated }))
    }
}

impl Task {
    /// Returns whether that was the last piece.
    fn read_piece(&mut self, log: &dyn Log, numbering: &Numbering) -> io::Result<bool> {
        let (Question::History { sensor, from, to, .. }, Some(stretches)) = (self.question, &mut self.stretches) else {
            return Ok(true);
        };
        let Some(no) = numbering.in_log(sensor) else { return Ok(true) };
        let numbers = numbering.all_of_name(&numbering.layout.sensors[usize::from(no)].name);
        let lasts = numbers.iter().filter_map(|&no| *log.tip().last.get(usize::from(no))?);
        let Some(last) = lasts.max_by_key(|last| last.logged_at) else { return Ok(true) };
        let (mut read, mut is_done) = (0, true);
        log.replay(self.read_to.unwrap_or_else(|| log.before(from)), last.logged_at, &mut |logged_at, batch| {
            if read >= PIECE && self.read_to != Some(logged_at) {
                is_done = false;
                return ControlFlow::Break(());
            }
            (read, self.read_to) = (read + batch.len(), Some(logged_at));
            for reading in
                batch.iter().map(|item| item.reading).filter(|r| numbers.contains(&r.sensor) && r.time >= from)
            {
                if reading.time > to {
                    return ControlFlow::Break(());
                }
                stretches.add(reading.time, reading.value);
            }
            ControlFlow::Continue(())
        })?;
        Ok(is_done)
    }
}

//! Readings that are older than their sensor's newest. No depot logs any yet, so only tests come here.
//!
//! An [`Evaluator`] takes the readings that came in order. This amends its results by the [`Record::Late`] among them, to what
//! SQL's `LAG` by own time gives:
//!
//! - **Windows** need no search. For B between A and C, the record names all three. So B is added after A, and C is taken back
//!   after A and added after B, each in its own window and under its own labels.
//! - **A minimum or maximum** cannot take a term back. It stays in, and is also reported as *superseded*. A row is still proved
//!   if its extreme is beyond every such term.
//! - **`latest`** looks up the sensor's newest readings again.
//! - **Excursions** are added or widened: see [`runs`].
//!
//! All of it is a function of the log between two log times, as the evaluator's results are.

mod runs;

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use self::runs::LateRuns;
pub use self::runs::{Finding, LateEvent, RunEnd};
use super::{Evaluator, Step, first_open};
use crate::{Floor, Layout, Log, Logged, MeasureNo, Millis, Predicate, Reading, Record, SensorNo, Spans, Time};

/// Each sensor's readings in the order of their own times, late ones included. Only those logged by `logged_by` are seen.
pub trait ByOwnTime {
    /// The newest that is older than `time`.
    fn before(&self, sensor: SensorNo, time: Time, logged_by: Time) -> io::Result<Option<Logged>>;

    /// The oldest that is newer than `time`.
    fn after(&self, sensor: SensorNo, time: Time, logged_by: Time) -> io::Result<Option<Logged>>;

    /// The sensors that have had a late reading.
    fn sensors_with_late(&self, logged_by: Time) -> io::Result<BTreeSet<SensorNo>>;
}

/// An evaluator of readings in any order.
#[derive(Clone, Debug)]
pub struct LateEvaluator {
    evaluator: Evaluator,
    runs: LateRuns,
}

/// What lies between two log times. Entries may be negative, and a mean's may change its sum and not its count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LateStep {
    pub step: Step,
    /// For a window's minimum or maximum, whether or not it has ended: the furthest term that no longer holds. They merge as its
    /// own entries do.
    pub superseded: Spans<MeasureNo>,
    /// In order. Each comes after the step's own events of its log time.
    pub events: Vec<LateEvent>,
}

impl LateEvaluator {
    /// As [`Evaluator::at`].
    pub fn at(log: &dyn Log, sorted: &dyn ByOwnTime, layout: Arc<Layout>, time: Time) -> io::Result<LateEvaluator> {
        let mut evaluator = Evaluator::at(log, layout, Floor::NONE, time)?;
        let firsts = first_open(&evaluator.plan, time);
        // A late record is logged after the reading that follows it, so none before this can touch an open window.
        if let Some(after) = firsts.iter().min().map(|&first| log.before(first)).filter(|&after| after < time) {
            evaluator.amend_windows(log, after, &firsts, &mut LateStep::default())?;
        }
        let sensors = sorted.sensors_with_late(time)?;
        sensors.iter().try_for_each(|&sensor| evaluator.look_up_latest(sorted, sensor))?;
        let runs = LateRuns::at(sorted, &evaluator.plan.layout.monitors, &sensors, time)?;
        Ok(LateEvaluator { evaluator, runs })
    }

    pub fn evaluator(&self) -> &Evaluator {
        &self.evaluator
    }

    /// As [`Evaluator::advance`]. Late readings do not count towards its limits.
    pub fn advance(
        &mut self,
        log: &dyn Log,
        sorted: &dyn ByOwnTime,
        to: Time,
        max_entries: usize,
        max_readings: u64,
    ) -> io::Result<LateStep> {
        let (LateEvaluator { evaluator, runs }, mut late) = (self, LateStep::default());
        let after = evaluator.time;
        late.step = evaluator.advance(log, to, max_entries, max_readings)?;
        let firsts = Vec::from_iter(evaluator.plan.rhythms.iter().map(|rhythm| rhythm.since));
        for sensor in evaluator.amend_windows(log, after, &firsts, &mut late)? {
            evaluator.look_up_latest(sorted, sensor)?;
        }
        evaluator.windows.end(&evaluator.plan, evaluator.time, &mut late.step.entries);
        late.events = runs.advance(log, sorted, &evaluator.plan.layout.monitors, after, evaluator.time)?;
        Ok(late)
    }
}

impl Evaluator {
    /// Takes the late records from `after` up to its time into the windows from `firsts` on. Returns their sensors.
    fn amend_windows(
        &mut self,
        log: &dyn Log,
        after: Time,
        firsts: &[Time],
        late: &mut LateStep,
    ) -> io::Result<BTreeSet<SensorNo>> {
        let (Evaluator { plan, windows, time, .. }, mut sensors) = (self, BTreeSet::new());
        log.batches(after, *time, &mut |_, batch| {
            let logged = |it: Reading| Logged { logged_at: batch.logged_at, time: it.time, value: it.value };
            for record in &batch.others {
                let &Record::Late { reading, before, after } = record else { continue };
                windows.add(plan, firsts, reading, before.map(logged));
                windows.replace_previous(
                    plan,
                    firsts,
                    after,
                    (before.map(logged), logged(reading)),
                    &mut late.superseded,
                );
                late.step.counted += 1;
                sensors.extend([reading.sensor, after.sensor]);
            }
            ControlFlow::Continue(())
        })?;
        Ok(sensors)
    }

    fn look_up_latest(&mut self, sorted: &dyn ByOwnTime, sensor: SensorNo) -> io::Result<()> {
        let readings = Readings { sorted, sensor, logged_by: self.time };
        let Some(last) = self.last(sensor) else { return Ok(()) };
        let watches = self.plan.watches_of(sensor);
        let runs = watches
            .map(|(place, it)| Ok((place, readings.held_since(self.plan.predicate(it.predicate), it.held_for)?)));
        self.latest.correct(sensor, readings.before(last.time)?, &runs.collect::<io::Result<Vec<_>>>()?);
        Ok(())
    }
}

/// One sensor's, as they stood at one log time.
#[derive(Clone, Copy)]
struct Readings<'a> {
    sorted: &'a dyn ByOwnTime,
    sensor: SensorNo,
    logged_by: Time,
}

impl Readings<'_> {
    fn before(self, time: Time) -> io::Result<Option<Logged>> {
        self.sorted.before(self.sensor, time, self.logged_by)
    }

    fn after(self, time: Time) -> io::Result<Option<Logged>> {
        self.sorted.after(self.sensor, time, self.logged_by)
    }

    fn newest(self) -> io::Result<Option<Logged>> {
        self.before(Time::MAX)
    }

    /// If the newest passes: the time of a reading that proves its run to be `held_for` long, or else of the run's first.
    fn held_since(self, predicate: &Predicate, held_for: Millis) -> io::Result<Option<Time>> {
        let Some(newest) = self.newest()? else { return Ok(None) };
        let (mut next, mut since) = (Some(newest), None);
        while let Some(reading) = next.filter(|_| since.is_none_or(|since| newest.time - since < held_for)) {
            next = self.before(reading.time)?;
            if !predicate.holds(reading.value, next.map(|it| it.value)) {
                break;
            }
            since = Some(reading.time);
        }
        Ok(since)
    }
}

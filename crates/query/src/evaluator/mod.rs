//! Evaluates a layout over a log, incrementally.
//!
//! Everything here is a pure function of the log, the layout and the floor. However an evaluator got to a log time,
//! in one step or many, by [`Evaluator::at`] or from another layout, it gives the same values: that is what lets a depot
//! tell a new hub exactly what it had told the old one. Where it would need readings that are in a gap of the log, it
//! fails with [`gone`] and never gives other values.

mod chains;
mod excursions;
mod late;
mod latest;
mod look_back;
mod plan;
mod saved;
mod trimming;
mod windows;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

pub use self::chains::STRETCH;
pub use self::excursions::{CHECKPOINT, Events, ExcursionEvent, ExcursionFinder, Extremes, Stage};
pub use self::late::{ByOwnTime, Finding, LateEvaluator, LateEvent, LateStep, RunEnd};
use self::latest::{Latest, admitted};
pub use self::look_back::LookBack;
use self::plan::Plan;
pub use self::saved::SavedEvaluator;
use self::windows::Windows;
use crate::{
    Floor, Gap, Key, Layout, Log, Logged, Measure, MeasureNo, Monitor, Reading, Replayed, SensorNo, Span, Spans, Time,
    Version, gone,
};

/// The start of a window that no reading is in.
const NEVER: Time = Time::MAX;

/// Cheap to clone: a few kilobytes.
#[derive(Clone, Debug)]
pub struct Evaluator {
    plan: Arc<Plan>,
    floor: Floor,
    time: Time,
    latest: Latest,
    windows: Windows,
    finder: ExcursionFinder,
    /// The log's [`Log::outdated_before`]. It is not saved, but read again whenever the log is at hand.
    outdated_before: Vec<(SensorNo, Time)>,
}

/// What lies between two log times.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Step {
    /// Readings above the floor.
    pub counted: u64,
    /// The newest reading time among those.
    pub newest: Option<Time>,
    /// Exact additions to ended windows: the windows that ended, and late readings. A window has ended once the log
    /// time is at or past its end.
    pub entries: Spans<MeasureNo>,
    pub excursions: Vec<ExcursionEvent>,
}

impl Evaluator {
    /// The state over the batches logged at or before `time`. Reads only as far back as open windows and `for` need.
    pub fn at(log: &dyn Log, layout: Arc<Layout>, floor: Floor, time: Time) -> io::Result<Evaluator> {
        let plan = Plan::new(layout)?;
        let firsts = first_open(&plan, time);
        let windows = gather(log, &plan, floor, &firsts, time)?;
        let latest = Latest::at(log, &plan, floor, time, &[])?;
        let finder = ExcursionFinder::at(log, &plan.layout.monitors, floor, time, &[])?;
        Ok(Evaluator {
            plan: Arc::new(plan),
            floor,
            time,
            latest,
            windows,
            finder,
            outdated_before: log.outdated_before(),
        })
    }

    /// What [`Evaluator::at`] would give here under `layout`. It reads the log only for what this layout did not compute,
    /// so a new query does not send every depot back through the hour that its open windows cover.
    pub fn under(&self, log: &dyn Log, layout: &Arc<Layout>) -> io::Result<Evaluator> {
        if self.is_of(layout) {
            return Ok(Evaluator { outdated_before: log.outdated_before(), ..self.clone() });
        }
        self.under_with(log, layout, &[self])
    }

    /// The same, with what is `known` here: this evaluator, and then any others.
    fn under_with(&self, log: &dyn Log, layout: &Arc<Layout>, known: &[&Evaluator]) -> io::Result<Evaluator> {
        let (plan, floor, time) = (Plan::new(layout.clone())?, self.floor, self.time);
        let carried = self.windows.carried(&self.plan, &plan, |sensor| self.last(sensor).is_some());
        let firsts = first_open(&plan, time).into_iter().zip(&carried);
        let firsts: Vec<_> = firsts.map(|(first, carried)| if carried.is_some() { NEVER } else { first }).collect();
        let windows = gather(log, &plan, floor, &firsts, time)?.with(carried);
        let latest = Latest::at(log, &plan, floor, time, known)?;
        let finders = Vec::from_iter(known.iter().map(|it| &it.finder));
        let finder = ExcursionFinder::at(log, &layout.monitors, floor, time, &finders)?;
        Ok(Evaluator {
            plan: Arc::new(plan),
            floor,
            time,
            latest,
            windows,
            finder,
            outdated_before: log.outdated_before(),
        })
    }

    /// What [`Evaluator::at`] would give at `to` under `layout`, and how many readings lie between here and there.
    pub fn carried_to(&self, log: &dyn Log, layout: &Arc<Layout>, to: Time) -> io::Result<(Evaluator, u64)> {
        if to <= self.time {
            return Ok((self.under(log, layout)?, 0));
        }
        // A new rule looks back a day from where it is taken up. From here it would see further than its look back did.
        let known = self.plan.layout.rules();
        let is_known = |monitor: &Monitor| known.contains(&monitor.rule);
        let mut on_the_way = layout.clone();
        if !layout.monitors.iter().all(is_known) {
            Arc::make_mut(&mut on_the_way).monitors.retain(is_known);
        }
        let mut evaluator = self.under(log, &on_the_way)?;
        let step = evaluator.advance(log, to, usize::MAX, u64::MAX)?;
        Ok((evaluator.under(log, layout)?, step.counted))
    }

    pub fn is_of(&self, layout: &Arc<Layout>) -> bool {
        Arc::ptr_eq(&self.plan.layout, layout) || self.plan.layout == *layout
    }

    pub fn floor(&self) -> Floor {
        self.floor
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// The entries up to [`Evaluator::time`] of measures born after `version`, which no earlier step could have had.
    pub fn backfill(&self, log: &dyn Log, version: Version) -> io::Result<Spans<MeasureNo>> {
        let mut entries = Spans::new();
        let mut windows = gather(log, &self.plan, self.floor, &first_unsent(&self.plan, version), self.time)?;
        windows.end(&self.plan, self.time, &mut entries);
        entries.retain(|key, _| is_born_after(&self.plan, key.id, version));
        Ok(entries)
    }

    /// The totals up to `time` of measures born after `version`, in every window, whether or not it has ended.
    pub fn all_windows(
        log: &dyn Log,
        layout: Arc<Layout>,
        floor: Floor,
        time: Time,
        version: Version,
    ) -> io::Result<Spans<MeasureNo>> {
        let (plan, mut totals) = (Plan::new(layout)?, Spans::new());
        gather(log, &plan, floor, &first_unsent(&plan, version), time)?.end(&plan, NEVER / 2, &mut totals);
        totals.retain(|key, _| is_born_after(&plan, key.id, version));
        Ok(totals)
    }

    /// The events at [`Evaluator::time`] that no step under `fleet` could have had.
    pub fn events_of_new_fleet(&self, fleet: Version) -> Vec<ExcursionEvent> {
        let layout = &self.plan.layout;
        let is_new = |sensor: SensorNo| layout.sensors[usize::from(sensor)].added > fleet;
        if layout.fleet > fleet { self.finder.repeat_open(is_new) } else { Vec::new() }
    }

    /// Moves on to `to`, which is later than [`Evaluator::time`]. It stops short, though always later than it was and
    /// never between batches of one log time, once it has about `max_entries` entries and events or has read `max_readings`.
    /// After an error the evaluator must be dropped.
    pub fn advance(&mut self, log: &dyn Log, to: Time, max_entries: usize, max_readings: u64) -> io::Result<Step> {
        let Evaluator { plan, floor, time, latest, windows, finder, outdated_before } = self;
        *outdated_before = log.outdated_before();
        if let Some(gap) = log.gaps().iter().find(|gap| gap.to > floor.logged_at.max(*time) && gap.after < to) {
            return Err(gone(gap.to));
        }
        let firsts: Vec<_> = plan.rhythms.iter().map(|rhythm| rhythm.since).collect();
        let (mut step, mut read, mut reached) = (Step::default(), 0, to.max(*time));
        let (mut events, overtaken) = (Events::default(), log.overtaken());
        log.replay(*time, to, &mut |logged_at, batch| {
            if read > 0
                && logged_at > *time
                && (step.entries.len() + events.len() >= max_entries || read >= max_readings)
            {
                reached = *time;
                return ControlFlow::Break(());
            }
            finder.reach(logged_at - 1, &mut events);
            for (reading, previous) in above(*floor, logged_at, batch) {
                step.counted += 1;
                step.newest = step.newest.max(Some(reading.time));
                let logged = Logged { logged_at, time: reading.time, value: reading.value };
                latest.add(plan, reading.sensor, logged, previous);
                finder.add(reading.sensor, (logged, previous), &overtaken, &mut events);
                windows.add(plan, &firsts, reading, previous);
            }
            windows.end(plan, logged_at, &mut step.entries);
            read += batch.len() as u64;
            *time = logged_at;
            ControlFlow::Continue(())
        })?;
        windows.end(plan, reached, &mut step.entries);
        finder.finish(reached, &mut events);
        *time = reached;
        Ok(Step { excursions: events.into_list(), ..step })
    }

    /// Exact values over `latest` and over windows that have not ended, leaving out of `latest` the sensors retired by
    /// `version`. An additive measure over `latest` is always present, as zero if need be. Any other is present only
    /// if some reading is in it.
    pub fn open(&self, version: Version) -> Spans<MeasureNo> {
        let over_latest = (0..).zip(&self.plan.layout.measures).filter(|(_, measure)| measure.rule.every.is_none());
        let over_latest = over_latest.filter_map(|(id, measure)| {
            let fold = measure.rule.fold;
            let parts = self.counted(measure, version).filter_map(|(_, term)| Some(fold.of(term?)));
            let span = parts.reduce(|a, b| fold.merge(a, b)).or((!fold.is_extreme()).then_some(Span::ZERO))?;
            Some((Key { id, window: None }, span))
        });
        over_latest.chain(self.windows.open(&self.plan)).collect()
    }

    /// What [`Evaluator::open`] gave here for `fleet` under the layout of `version`, which lacked the sensors that were added since.
    /// Such a sensor has readings already only if a restored root had forgotten it.
    pub fn opened_under(&self, log: &dyn Log, version: Version, fleet: Version) -> io::Result<Spans<MeasureNo>> {
        let sensors = &self.plan.layout.sensors;
        if !sensors.iter().zip(0..=SensorNo::MAX).any(|(it, no)| it.added > version && self.last(no).is_some()) {
            return Ok(self.open(fleet));
        }
        let mut layout = Layout::clone(&self.plan.layout);
        for measure in &mut layout.measures {
            let known = measure.members().filter(|&(no, _)| sensors[usize::from(no)].added <= version);
            let (members, filter): (Vec<_>, _) = known.unzip();
            (measure.sensors, measure.filter) = (members.into(), filter);
        }
        Ok(self.under(log, &layout.into())?.open(fleet))
    }

    /// A sensor's last reading above the floor.
    pub fn last(&self, sensor: SensorNo) -> Option<Logged> {
        self.latest.last(sensor)
    }

    /// The same, unless a backup brought it back after a newer one had counted. Such a reading says nothing of the present, so it is not in `latest`.
    pub fn current(&self, sensor: SensorNo) -> Option<Logged> {
        let place = self.outdated_before.binary_search_by_key(&sensor, |it| it.0).ok();
        self.last(sensor).filter(|last| place.is_none_or(|place| last.time >= self.outdated_before[place].1))
    }

    /// The sensors whose last readings are now in a measure over `latest`.
    pub fn contributors(&self, measure: MeasureNo, version: Version) -> Vec<SensorNo> {
        let measure = self.plan.layout.measures.get(measure as usize).filter(|measure| measure.rule.every.is_none());
        measure.into_iter().flat_map(|measure| self.counted(measure, version)).map(|(sensor, _)| sensor).collect()
    }

    /// The sensors that satisfy a measure over `latest`, with what they contribute.
    fn counted(&self, measure: &Measure, version: Version) -> impl Iterator<Item = (SensorNo, Option<i64>)> {
        measure.members().filter_map(move |(sensor, predicate)| {
            self.current(sensor)?;
            let value = self.latest.counted(&self.plan, sensor, predicate, measure.held_for)?;
            (!self.plan.layout.is_over(sensor, version, self.time)).then_some((sensor, value))
        })
    }
}

fn is_born_after(plan: &Plan, measure: MeasureNo, version: Version) -> bool {
    plan.layout.measures[measure as usize].feeds.first().is_some_and(|feed| feed.born > version)
}

/// By rhythm, its first window if it has a measure born after `version`, and otherwise [`NEVER`].
fn first_unsent(plan: &Plan, version: Version) -> Vec<Time> {
    let is_new = |measures: &[MeasureNo]| measures.iter().any(|&measure| is_born_after(plan, measure, version));
    plan.rhythms.iter().map(|rhythm| if is_new(&rhythm.measures) { rhythm.since } else { NEVER }).collect()
}

/// By rhythm, the first of its windows that has not ended by `time`.
fn first_open(plan: &Plan, time: Time) -> Vec<Time> {
    plan.rhythms.iter().map(|rhythm| (time - time % rhythm.every).max(rhythm.since)).collect()
}

/// The totals, over the batches logged by `time`, of each rhythm's windows from its entry in `firsts` on.
fn gather(log: &dyn Log, plan: &Plan, floor: Floor, firsts: &[Time], time: Time) -> io::Result<Windows> {
    let mut windows = Windows::new(plan);
    let first = firsts.iter().copied().min().unwrap_or(NEVER);
    let may_be_needed = |gap: &Gap| gap.after < time && gap.newest >= first && floor.admits(gap.to, gap.newest);
    for gap in log.gaps().into_iter().filter(may_be_needed) {
        // A sensor's times rise, so its last reading in the gap shows whether it has any there for these windows.
        let is_needed = |(sensor, last): (usize, Option<Logged>)| {
            admitted(last, floor).filter(|last| last.logged_at > gap.after).is_some_and(|last| {
                let mut rhythms = plan.rhythms.iter().zip(firsts).filter(|(_, first)| last.time >= **first);
                rhythms.any(|(rhythm, _)| rhythm.taps.get(sensor).is_some_and(|taps| !taps.is_empty()))
            })
        };
        if log.tip_at(gap.to)?.last.into_iter().enumerate().any(is_needed) {
            return Err(gone(gap.to));
        }
    }
    let after = if first == NEVER { time } else { log.before(first).max(floor.logged_at) };
    if after < time {
        log.replay(after, time, &mut |logged_at, batch| {
            above(floor, logged_at, batch).for_each(|(reading, previous)| windows.add(plan, firsts, reading, previous));
            ControlFlow::Continue(())
        })?;
    }
    Ok(windows)
}

/// A batch's readings above the floor, each with its `previous`.
fn above(floor: Floor, logged_at: Time, batch: &[Replayed]) -> impl Iterator<Item = (Reading, Option<Logged>)> {
    let counted = batch.iter().filter(move |replayed| floor.admits(logged_at, replayed.reading.time));
    counted.map(move |replayed| (replayed.reading, admitted(replayed.previous, floor)))
}

//! The excursions of sensors that have had late readings.
//!
//! An excursion may have paged, so late readings add or widen one, and never split or remove it. The finder of readings in order
//! carries on as it was, and these events are merged into what it lists. They keep one invariant: **after each log time, all of each
//! true run that has lasted its `for` lies within one listed excursion.**
//!
//! That also bounds the search. Reading outward from what is new can stop once readings that have not changed span `for` by
//! themselves, since those lie in a listed excursion already. To stop at `for` from the new reading would give one run two ids.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use super::{ByOwnTime, Readings};
use crate::{Extremes, Log, Logged, Monitor, Record, RuleId, SensorNo, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateEvent {
    pub rule: RuleId,
    pub sensor: SensorNo,
    /// The log time at which it became known.
    pub at: Time,
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// This much of a run is an excursion. It widens the first listed one that it overlaps, and cuts any others, or else is listed.
    Run { start: Time, end: RunEnd, extremes: Extremes },
    /// The reading of this time fails the condition, which ends an open excursion that began before it.
    Failed(Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunEnd {
    /// At a failing reading of this time.
    At(Time),
    /// It takes in the sensor's newest reading.
    Open,
    /// After the reading of this time, in an excursion that is listed.
    After(Time),
}

/// By sensor and monitor, [`Readings::held_since`]. Only sensors that have had a late reading are here.
#[derive(Clone, Debug, Default)]
pub(super) struct LateRuns(BTreeMap<SensorNo, Vec<(usize, Option<Time>)>>);

/// What one log time has brought a sensor.
#[derive(Default)]
struct News {
    /// The times of its new readings, and of those that have a new `previous`.
    changed: BTreeSet<Time>,
    has_late: bool,
}

impl LateRuns {
    pub fn at(
        sorted: &dyn ByOwnTime,
        monitors: &[Monitor],
        sensors: &BTreeSet<SensorNo>,
        logged_by: Time,
    ) -> io::Result<LateRuns> {
        let tracks = |&sensor: &SensorNo| Ok((sensor, tracks_of(Readings { sorted, sensor, logged_by }, monitors)?));
        sensors.iter().map(tracks).collect::<io::Result<_>>().map(LateRuns)
    }

    pub fn advance(
        &mut self,
        log: &dyn Log,
        sorted: &dyn ByOwnTime,
        monitors: &[Monitor],
        after: Time,
        to: Time,
    ) -> io::Result<Vec<LateEvent>> {
        let (followed, mut all) = (sorted.sensors_with_late(to)?, BTreeMap::<(Time, SensorNo), News>::new());
        log.batches(after, to, &mut |_, batch| {
            for reading in batch.readings.iter().filter(|reading| followed.contains(&reading.sensor)) {
                all.entry((batch.logged_at, reading.sensor)).or_default().changed.insert(reading.time);
            }
            for record in &batch.others {
                let Record::Late { reading, after, .. } = record else { continue };
                let news = all.entry((batch.logged_at, reading.sensor)).or_default();
                news.changed.extend([reading.time, after.time]);
                news.has_late = true;
            }
            ControlFlow::Continue(())
        })?;
        let mut events = Vec::new();
        for ((at, sensor), news) in all {
            let (now, earlier) =
                (Readings { sorted, sensor, logged_by: at }, Readings { sorted, sensor, logged_by: at - 1 });
            if news.has_late && !self.0.contains_key(&sensor) {
                self.0.insert(sensor, tracks_of(earlier, monitors)?);
            }
            for (monitor, since) in self.0.get_mut(&sensor).into_iter().flatten() {
                let (monitor, newest) = (&monitors[*monitor], earlier.newest()?.map_or(-1, |it| it.time));
                let findings = Search { readings: now, monitor }.follow(&news, newest, since)?;
                let is_covered = monitor.terms.since < Some(at);
                let event = |finding| LateEvent { rule: monitor.rule, sensor, at, finding };
                events.extend(findings.into_iter().filter(|_| is_covered).map(event));
            }
        }
        Ok(events)
    }
}

fn tracks_of(readings: Readings, monitors: &[Monitor]) -> io::Result<Vec<(usize, Option<Time>)>> {
    let own = monitors.iter().enumerate().filter(|(_, monitor)| monitor.sensors.contains(&readings.sensor));
    own.map(|(place, it)| Ok((place, readings.held_since(&it.predicate, it.terms.held_for)?))).collect()
}

/// A reading, and the one before it.
type Pair = (Logged, Option<Logged>);

struct Search<'a> {
    readings: Readings<'a>,
    monitor: &'a Monitor,
}

impl Search<'_> {
    /// `newest` is the time of the sensor's newest reading before the news, and `since` where its run began.
    fn follow(&self, news: &News, newest: Time, since: &mut Option<Time>) -> io::Result<Vec<Finding>> {
        let changed = news.changed.iter().filter_map(|&time| self.before(time + 1).transpose());
        let (changed, held_for) = (changed.collect::<io::Result<Vec<_>>>()?, self.monitor.terms.held_for);
        // Nearly always, readings in order only carry on a run, or the lack of one.
        if let (false, [(first, _), ..], [.., (last, _)]) = (news.has_late, &changed[..], &changed[..]) {
            let began = since.unwrap_or(first.time);
            let becomes_long = newest - began < held_for && last.time - began >= held_for;
            if !becomes_long && changed.iter().all(|&pair| self.passes(pair)) {
                *since = Some(began);
                return Ok(Vec::new());
            } else if since.is_none() && !changed.iter().any(|&pair| self.passes(pair)) {
                return Ok(Vec::new());
            }
        }
        let failed = changed.iter().find(|&&pair| since.is_some() && pair.0.time >= newest && !self.passes(pair));
        let (mut findings, mut read_to) = (Vec::from_iter(failed.map(|it| Finding::Failed(it.0.time))), Time::MIN);
        for &pair in &changed {
            // With a period, the reading that ends a run can be what makes it long enough.
            let seed = if self.passes(pair) || !self.is_periodic() { Some(pair) } else { self.before(pair.0.time)? };
            if let Some(seed) = seed.filter(|&seed| seed.0.time > read_to && self.passes(seed)) {
                let (run, last) = self.run_through(seed)?;
                findings.extend(run);
                read_to = last;
            }
        }
        *since = self.readings.held_since(&self.monitor.predicate, held_for)?;
        Ok(findings)
    }

    /// The run that a passing reading is in, if it is an excursion, and the time of the last of its readings that was seen.
    fn run_through(&self, seed: Pair) -> io::Result<(Option<Finding>, Time)> {
        let mut extremes = Extremes::of(seed.0.value);
        let (start, _) = self.walk(seed, &mut extremes, |(reading, _)| self.before(reading.time))?;
        let later = |(reading, _): Pair| Ok(self.readings.after(reading.time)?.map(|next| (next, Some(reading))));
        let (last, end) = self.walk(seed, &mut extremes, later)?;
        let lasts_to = match end {
            RunEnd::At(time) if self.is_periodic() => time,
            _ => last,
        };
        Ok(((lasts_to - start >= self.monitor.terms.held_for).then_some(Finding::Run { start, end, extremes }), last))
    }

    /// Reads one way from `pair`. Returns the time of the furthest passing reading, and what stopped it there.
    fn walk(
        &self,
        mut pair: Pair,
        extremes: &mut Extremes,
        next: impl Fn(Pair) -> io::Result<Option<Pair>>,
    ) -> io::Result<(Time, RunEnd)> {
        let mut unchanged_from = None;
        loop {
            pair = match next(pair)? {
                None => return Ok((pair.0.time, RunEnd::Open)),
                Some(beyond) if !self.passes(beyond) => return Ok((pair.0.time, RunEnd::At(beyond.0.time))),
                Some(beyond) => beyond,
            };
            let (reading, previous) = pair;
            *extremes = extremes.merge(Extremes::of(reading.value));
            let is_new = [Some(reading), previous].iter().flatten().any(|it| it.logged_at == self.readings.logged_by);
            unchanged_from = unchanged_from.or(Some(reading.time)).filter(|_| !is_new);
            if unchanged_from.is_some_and(|from: Time| (reading.time - from).abs() >= self.monitor.terms.held_for) {
                return Ok((reading.time, RunEnd::After(reading.time)));
            }
        }
    }

    fn before(&self, time: Time) -> io::Result<Option<Pair>> {
        self.readings.before(time)?.map(|reading| Ok((reading, self.readings.before(reading.time)?))).transpose()
    }

    fn passes(&self, (reading, previous): Pair) -> bool {
        self.monitor.predicate.holds(reading.value, previous.map(|it| it.value))
    }

    fn is_periodic(&self) -> bool {
        self.monitor.has_period(self.readings.sensor, self.readings.logged_by, self.readings.logged_by)
    }
}

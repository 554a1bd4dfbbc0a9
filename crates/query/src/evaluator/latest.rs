//! Each sensor's last reading, and how long its conditions have held.
//!
//! A sensor has held for `d` if the unbroken run of readings that ends at its last has one at least `d` older than the
//! last. Any such reading is proof, so neither path here needs the run's true start. Going forward keeps the run's first
//! reading, or the proof that it began with; going back follows the sensor's chain of readings until it finds a proof or
//! a break. The two may keep different proofs, but agree on whether there is one.
//!
//! A run goes on through a relabel. Each number judges all the readings of its stay by its own labels.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Evaluator;
use super::chains::{Chains, STRETCH};
use super::plan::{Plan, Watch};
use super::series::{Changed, Numbered, Series};
use crate::{Floor, Log, Logged, Measure, PredicateNo, SensorNo, Time, Version, gone};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Latest {
    /// By sensor.
    pub last: Vec<Option<Logged>>,
    /// By sensor of the layout. `None` may also mean that it is not known, where the plan does not need it.
    previous: Vec<Option<Numbered>>,
    /// By watch, if the sensor's last reading passes: the time of a proof that its run is long enough, or else of the
    /// run's first reading.
    runs: Vec<Option<Time>>,
    /// As [`crate::Facts::late`].
    #[serde(default)]
    pub late: BTreeMap<SensorNo, Time>,
}

fn proves(time: Time, last: Logged, watch: &Watch) -> bool {
    last.time - time >= watch.held_for
}

/// The time of the newest of the `changed` readings in a range that fails a watch.
fn last_failure(
    (plan, watch): (&Plan, &Watch),
    (series, changed): (&Series, &Changed),
    times: RangeInclusive<Time>,
) -> io::Result<Option<Time>> {
    let predicate = plan.predicate(watch.predicate);
    for (&time, &(reading, previous)) in changed.readings.range(times).rev() {
        let passes = match predicate.is_apart_from_any() {
            true => predicate.holds(reading, plan.seen_by(watch.predicate, series.before(time)?)),
            false => predicate.holds(reading, previous),
        };
        if !passes {
            return Ok(Some(time));
        }
    }
    Ok(None)
}

/// Finds a [`Latest`] by going back through the log.
#[derive(Clone, Debug)]
pub(super) struct LatestSearch {
    found: Latest,
    /// By watch.
    searching: Vec<bool>,
    /// By sensor.
    lacks_previous: Vec<bool>,
    /// A reading whose `previous` was needed, and is gone.
    missing: Option<Numbered>,
    /// The log time that the search is for, and the fleet that was in force then.
    time: Time,
    fleet: Version,
    chains: Chains,
}

impl LatestSearch {
    /// What any of `earlier`, which are at the same time and floor under other plans, already knows is not searched for.
    pub fn new(log: &dyn Log, plan: &Plan, floor: Floor, time: Time, earlier: &[&Evaluator]) -> io::Result<Self> {
        let (last, late): (Vec<_>, _) = match earlier.first() {
            Some(earlier) => (earlier.latest.last.clone(), earlier.latest.late.clone()),
            None => {
                let tip = log.tip_at(time)?;
                (tip.last.into_iter().map(|last| admitted(last, floor)).collect(), tip.facts.late.clone())
            }
        };
        let known_run = |watch| earlier.iter().find_map(|it| it.latest.run(&it.plan, plan, watch));
        let (runs, searching): (Vec<_>, Vec<_>) =
            plan.watches.iter().map(known_run).map(|run| (run.flatten(), run.is_none())).unzip();
        let known_previous = |sensor: SensorNo| {
            let earlier = earlier.first()?;
            let previous = *earlier.latest.previous.get(usize::from(sensor))?;
            (previous.is_some() || earlier.plan.needs_previous[usize::from(sensor)]).then_some(previous)
        };
        // A later number that has had a reading goes by its stay's newest.
        let is_needed = |sensor: SensorNo| {
            let has_read = |no: SensorNo| last.get(usize::from(no)).is_some_and(Option::is_some);
            let mut users =
                plan.relabels.stay(&sensor).iter().filter(|&&no| no == sensor || no > sensor && has_read(no));
            users.any(|&no| plan.needs_previous[usize::from(no)])
        };
        let (previous, lacks_previous): (Vec<_>, Vec<_>) = (0..=SensorNo::MAX)
            .take(plan.needs_previous.len())
            .map(|sensor| (known_previous(sensor).flatten(), is_needed(sensor) && known_previous(sensor).is_none()))
            .unzip();

        let is_newest = |sensor| plan.relabels.newest(sensor, &last).is_some_and(|it| it.sensor == sensor);
        let wanted = (0..=SensorNo::MAX).zip(&lacks_previous).filter(|&(sensor, &lacks)| {
            lacks && is_newest(sensor) || plan.watches_of(sensor).any(|(index, _)| searching[index])
        });
        let chains = Chains::new((&plan.relabels, floor), (&last, &late), wanted.map(|it| it.0));
        let found = Latest { last, previous, runs, late };
        let fleet = log.tip().facts.fleet_at(time).unwrap_or(plan.layout.fleet);
        Ok(LatestSearch { found, searching, lacks_previous, missing: None, time, fleet, chains })
    }

    pub fn is_done(&self) -> bool {
        self.chains.is_done()
    }

    /// As [`Chains::follow`].
    pub fn step(&mut self, log: &dyn Log, plan: &Plan, aim: u64) -> io::Result<u64> {
        let LatestSearch {
            found: Latest { last, previous, runs, .. },
            searching,
            lacks_previous,
            missing,
            time,
            fleet,
            chains,
        } = self;
        chains.follow(log, aim, |reading: Numbered, before: Option<Option<Numbered>>| {
            let (sensor, stay) = (reading.sensor, plan.relabels.stay(&reading.sensor));
            let last = plan.relabels.newest(sensor, last).expect("a chain starts at its stay's newest reading").logged;
            let (mut go_on, mut needs_previous) = (false, *reading == last && lacks_previous[usize::from(sensor)]);
            if needs_previous {
                previous[usize::from(sensor)] = before.flatten();
            }
            for (index, watch) in stay.iter().flat_map(|&no| plan.watches_of(no)) {
                let predicate = plan.predicate(watch.predicate);
                let can_tell = before.is_some() || !predicate.reads_previous();
                needs_previous |= searching[index] && !can_tell;
                searching[index] &=
                    can_tell && predicate.holds(reading, plan.seen_by(watch.predicate, before.flatten()));
                if searching[index] {
                    runs[index] = Some(reading.time);
                    searching[index] = !proves(reading.time, last, watch);
                }
                go_on |= searching[index];
            }
            // Trimming keeps nothing for a retired sensor, which no longer counts. Restored roots may ask for a time at which it still did.
            let is_trimmed = || log.gaps().first().is_some_and(|gap| gap.after < 0 && gap.holds(reading.logged_at));
            let is_retired = stay.iter().all(|&no| plan.layout.is_over(no, *fleet, *time));
            if before.is_none() && (go_on || needs_previous) && !(is_retired && is_trimmed()) {
                *missing = Some(reading);
            }
            go_on
        })
    }

    /// Call once it is done.
    pub fn finish(self) -> io::Result<Latest> {
        self.missing.map_or(Ok(self.found), |reading| Err(gone(self.chains.gone_for(reading))))
    }
}

impl Latest {
    /// As [`LatestSearch::new`].
    pub fn at(log: &dyn Log, plan: &Plan, floor: Floor, time: Time, earlier: &[&Evaluator]) -> io::Result<Latest> {
        let mut search = LatestSearch::new(log, plan, floor, time, earlier)?;
        while !search.is_done() {
            search.step(log, plan, STRETCH)?;
        }
        search.finish()
    }

    /// Releases before 0.6.0 did not save whose a `previous` is.
    pub fn number_previous(&mut self, plan: &Plan) {
        for previous in self.previous.iter_mut().flatten() {
            let is_it = |no: &&SensorNo| self.last.get(usize::from(**no)) == Some(&Some(previous.logged));
            previous.sensor = *plan.relabels.stay(&previous.sensor).iter().find(is_it).unwrap_or(&previous.sensor);
        }
    }

    pub fn fits(&self, plan: &Plan) -> bool {
        self.previous.len() == plan.layout.sensors.len() && self.runs.len() == plan.watches.len()
    }

    /// The run of one of `new`'s watches, if `plan` has the same watch.
    fn run(&self, plan: &Plan, new: &Plan, watch: &Watch) -> Option<Option<Time>> {
        let is_same = |old: &Watch| {
            old.held_for == watch.held_for && plan.predicate(old.predicate) == new.predicate(watch.predicate)
        };
        let mut watches = new.relabels.stay(&watch.sensor).iter().flat_map(|&no| plan.watches_of(no));
        watches.find(|(_, old)| is_same(old)).map(|(index, _)| self.runs[index])
    }

    #[inline]
    pub fn add(&mut self, plan: &Plan, sensor: SensorNo, reading: Logged, previous: Option<Numbered>) {
        let number = usize::from(sensor);
        if self.last.len() <= number {
            self.last.resize(number + 1, None);
        }
        self.last[number] = Some(reading);
        if let Some(kept) = self.previous.get_mut(number) {
            *kept = previous;
        }
        for (index, watch) in plan.relabels.stay(&sensor).iter().flat_map(|&no| plan.watches_of(no)) {
            let passes = plan.predicate(watch.predicate).holds(reading, plan.seen_by(watch.predicate, previous));
            self.runs[index] = passes.then(|| previous.and(self.runs[index]).unwrap_or(reading.time));
        }
    }

    /// Late readings may have changed a stay's `previous`, and the runs of its watches.
    pub fn take_late(
        &mut self,
        plan: &Plan,
        (sensor, series): (SensorNo, &Series),
        changed: &Changed,
    ) -> io::Result<()> {
        let Some(newest) = plan.relabels.newest(sensor, &self.last) else { return Ok(()) };
        if let Some(kept) = self.previous.get_mut(usize::from(newest.sensor))
            && changed.readings.contains_key(&newest.time)
        {
            *kept = series.before(newest.time)?;
        }
        for (index, watch) in plan.relabels.stay(&sensor).iter().flat_map(|&no| plan.watches_of(no)) {
            let (since, predicate) = (&mut self.runs[index], plan.predicate(watch.predicate));
            let is_proved = |since: Option<Time>| since.is_some_and(|time| proves(time, *newest, watch));
            if !changed.may_move(*since, is_proved(*since), predicate) {
                continue;
            }
            let mut next = Some(newest);
            // Of the run so far, only the readings that have changed need a look.
            if let Some(first) = since.take().filter(|&first| first <= newest.time) {
                if let Some(time) = last_failure((plan, watch), (series, changed), first..=newest.time)? {
                    *since = if time < newest.time { series.after(time)?.map(|it| it.time) } else { None };
                    continue;
                } else if is_proved(Some(first))
                    || !changed.readings.contains_key(&first) && !predicate.reads_previous()
                {
                    *since = Some(first);
                    continue;
                }
                next = series.before(first + 1)?;
            }
            while let Some(reading) = next {
                let needs_previous = predicate.reads_previous()
                    || predicate.holds(reading, None::<Logged>) && !is_proved(Some(reading.time));
                let previous = if needs_previous { series.before(reading.time)? } else { None };
                let passes = predicate.holds(reading, plan.seen_by(watch.predicate, previous));
                *since = passes.then_some(reading.time).or(*since);
                next = previous.filter(|_| passes && !is_proved(*since));
            }
        }
        Ok(())
    }

    /// Whether any reading has been logged under this number.
    pub fn has_heard(&self, sensor: SensorNo) -> bool {
        self.last(sensor).is_some() || self.late.contains_key(&sensor)
    }

    pub fn forget(&mut self, sensor: SensorNo) {
        self.last.get_mut(usize::from(sensor)).into_iter().for_each(|last| *last = None);
    }

    pub fn last(&self, sensor: SensorNo) -> Option<Logged> {
        *self.last.get(usize::from(sensor))?
    }

    /// The newest reading of its stay, once this number has had one that was. An old image may bring a newer one under earlier labels.
    pub fn current(&self, plan: &Plan, sensor: SensorNo) -> Option<Numbered> {
        let own = Numbered { sensor, logged: self.last(sensor)? };
        if plan.relabels.stay(&sensor).len() == 1 {
            return Some(own);
        }
        plan.relabels.newest(sensor, &self.last).filter(|it| it.sensor <= sensor)
    }

    /// By sensor of the layout, whether it may count otherwise in `other`.
    pub fn differences(&self, other: &Latest, plan: &Plan) -> Vec<bool> {
        let mut differs = vec![false; self.previous.len()];
        let readings = |it: &Latest, no| (it.last(no), it.previous[usize::from(no)]);
        let by_reading =
            (0..=SensorNo::MAX).take(differs.len()).filter(|&no| readings(self, no) != readings(other, no));
        let by_run = self.runs.iter().zip(&other.runs).zip(&plan.watches).filter(|((a, b), _)| a != b);
        for sensor in by_reading.chain(by_run.map(|(_, watch)| watch.sensor)) {
            plan.relabels.stay(&sensor).iter().for_each(|&no| differs[usize::from(no)] = true);
        }
        differs
    }

    /// `None` unless a member of a measure is working and satisfies its predicate, and then what it contributes, if anything.
    pub fn counted(
        &self,
        plan: &Plan,
        measure: &Measure,
        (sensor, predicate): (SensorNo, PredicateNo),
        (version, time): (Version, Time),
    ) -> Option<Option<i64>> {
        let newest = self.current(plan, sensor)?;
        let (last, previous) = (newest.logged, self.previous[usize::from(newest.sensor)]);
        let previous = plan.seen_by(predicate, previous);
        let counts = match measure.held_for {
            _ if plan.layout.is_over(sensor, version, time) => false,
            None => plan.predicate(predicate).holds(last, previous),
            Some(held_for) => {
                let watch = Watch { sensor, predicate, held_for };
                let index = plan.watches.binary_search(&watch).expect("the plan watches every member under `for`");
                self.runs[index].is_some_and(|began| proves(began, last, &watch))
            }
        };
        counts.then(|| plan.predicate(predicate).term(last, previous))
    }
}

pub(super) fn admitted(reading: Option<Logged>, floor: Floor) -> Option<Logged> {
    reading.filter(|reading| floor.admits(reading.logged_at, reading.time))
}

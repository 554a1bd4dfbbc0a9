//! Each sensor's last reading, and how long its conditions have held.
//!
//! A sensor has held for `d` if the unbroken run of readings that ends at its last has one at least `d` older than the
//! last. Any such reading is proof, so neither path here needs the run's true start. Going forward keeps the run's first
//! reading, or the proof that it began with; going back follows the sensor's chain of readings until it finds a proof or
//! a break. The two may keep different proofs, but agree on whether there is one.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::plan::{Plan, Watch};
use crate::{Floor, Log, Logged, Millis, PredicateNo, SensorNo, Time, gone};

/// How much of the log is read at a time when going back: a little at first, as most chains are one reading long.
const FIRST_REACH: Millis = 2_000;
const LONGEST_REACH: Millis = 64_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Latest {
    /// By sensor.
    last: Vec<Option<Logged>>,
    /// By sensor of the layout. Only kept true where the plan needs it.
    previous: Vec<Option<Logged>>,
    /// By watch, if the sensor's last reading passes: the time of a proof that its run is long enough, or else of the
    /// run's first reading.
    runs: Vec<Option<Time>>,
}

fn proves(time: Time, last: Logged, watch: &Watch) -> bool {
    last.time - time >= watch.held_for
}

impl Latest {
    /// What `earlier`, which is at the same time and floor under another plan, already knows is not searched for.
    pub fn at(
        log: &dyn Log,
        plan: &Plan,
        floor: Floor,
        time: Time,
        earlier: Option<(&Latest, &Plan)>,
    ) -> io::Result<Latest> {
        let last: Vec<_> = match earlier {
            Some((earlier, _)) => earlier.last.clone(),
            None => log.tip_at(time)?.last.into_iter().map(|last| admitted(last, floor)).collect(),
        };
        let known_run = |watch| earlier.and_then(|(earlier, old)| earlier.run(old, plan, watch));
        let (mut runs, mut searching): (Vec<_>, Vec<_>) =
            plan.watches.iter().map(known_run).map(|run| (run.flatten(), run.is_none())).unzip();
        let known_previous = |sensor: usize| {
            earlier.filter(|(_, old)| old.needs_previous.get(sensor) == Some(&true)).map(|(it, _)| it.previous[sensor])
        };
        let (mut previous, lacks_previous): (Vec<_>, Vec<_>) = (plan.needs_previous.iter().enumerate())
            .map(|(sensor, &is_needed)| {
                (known_previous(sensor).flatten(), is_needed && known_previous(sensor).is_none())
            })
            .unzip();

        let wanted = (0..=SensorNo::MAX).zip(&last).zip(&lacks_previous).filter_map(|((sensor, last), &lacks)| {
            last.filter(|_| lacks || plan.watches_of(sensor).any(|(index, _)| searching[index]))
                .map(|last| (sensor, last))
        });
        let lasts: BTreeMap<_, _> = wanted.collect();
        let mut missing = None;
        follow_chains(log, floor, lasts.clone(), |sensor, reading, before| {
            let last = lasts[&sensor];
            let (mut go_on, mut needs_previous) = (false, reading == last && lacks_previous[usize::from(sensor)]);
            if needs_previous {
                previous[usize::from(sensor)] = before.flatten();
            }
            for (index, watch) in plan.watches_of(sensor) {
                let predicate = plan.predicate(watch.predicate);
                let can_tell = before.is_some() || !predicate.reads_previous();
                needs_previous |= searching[index] && !can_tell;
                searching[index] &= can_tell && predicate.holds(reading.value, before.flatten().map(|it| it.value));
                if searching[index] {
                    runs[index] = Some(reading.time);
                    searching[index] = !proves(reading.time, last, watch);
                }
                go_on |= searching[index];
            }
            // Trimming keeps nothing for a retired sensor, which no longer counts.
            let is_trimmed = || log.gaps().first().is_some_and(|gap| gap.after < 0 && gap.holds(reading.logged_at));
            let is_retired = plan.layout.sensors[usize::from(sensor)].retired.is_some();
            if before.is_none() && (go_on || needs_previous) && !(is_retired && is_trimmed()) {
                missing = Some(reading.logged_at);
            }
            go_on
        })?;
        missing.map_or(Ok(Latest { last, previous, runs }), |time| Err(gone(time)))
    }

    /// The run of one of `new`'s watches, if `plan` has the same watch.
    fn run(&self, plan: &Plan, new: &Plan, watch: &Watch) -> Option<Option<Time>> {
        let is_same = |old: &Watch| {
            old.held_for == watch.held_for && plan.predicate(old.predicate) == new.predicate(watch.predicate)
        };
        plan.watches_of(watch.sensor).find(|(_, old)| is_same(old)).map(|(index, _)| self.runs[index])
    }

    #[inline]
    pub fn add(&mut self, plan: &Plan, sensor: SensorNo, reading: Logged, previous: Option<Logged>) {
        let number = usize::from(sensor);
        if self.last.len() <= number {
            self.last.resize(number + 1, None);
        }
        self.last[number] = Some(reading);
        if let Some(kept) = self.previous.get_mut(number) {
            *kept = previous;
        }
        for (index, watch) in plan.watches_of(sensor) {
            let passes = plan.predicate(watch.predicate).holds(reading.value, previous.map(|it| it.value));
            self.runs[index] = passes.then(|| previous.and(self.runs[index]).unwrap_or(reading.time));
        }
    }

    pub fn forget(&mut self, sensor: SensorNo) {
        self.last.get_mut(usize::from(sensor)).into_iter().for_each(|last| *last = None);
    }

    pub fn last(&self, sensor: SensorNo) -> Option<Logged> {
        *self.last.get(usize::from(sensor))?
    }

    /// `None` unless one of the layout's sensors satisfies its predicate, and then what it contributes, if anything.
    pub fn counted(
        &self,
        plan: &Plan,
        sensor: SensorNo,
        predicate: PredicateNo,
        held_for: Option<Millis>,
    ) -> Option<Option<i64>> {
        let (last, previous) = (self.last(sensor)?, self.previous[usize::from(sensor)]);
        let counts = match held_for {
            None => plan.predicate(predicate).holds(last.value, previous.map(|it| it.value)),
            Some(held_for) => {
                let watch = Watch { sensor, predicate, held_for };
                let index = plan.watches.binary_search(&watch).expect("the plan watches every member under `for`");
                self.runs[index].is_some_and(|began| proves(began, last, &watch))
            }
        };
        counts.then(|| plan.predicate(predicate).term(last.time, last.value, previous))
    }
}

pub(super) fn admitted(reading: Option<Logged>, floor: Floor) -> Option<Logged> {
    reading.filter(|reading| floor.admits(reading.logged_at, reading.time))
}

/// Visits each sensor's readings backward from its entry in `chains`, for as long as `visit` says to go on. With each
/// reading comes its `previous`, or `None` if the reading is in a gap and in no remnant. Stretches of the log that no chain points
/// into are skipped, so a sensor that fell silent a year ago costs no more than one that did not.
pub(super) fn follow_chains(
    log: &dyn Log,
    floor: Floor,
    mut chains: BTreeMap<SensorNo, Logged>,
    mut visit: impl FnMut(SensorNo, Logged, Option<Option<Logged>>) -> bool,
) -> io::Result<()> {
    let mut reach = FIRST_REACH;
    while let Some(to) = chains.values().map(|reading| reading.logged_at).max() {
        let after = to - reach;
        let mut stretch = Vec::new();
        log.replay(after, to, &mut |_, batch| {
            stretch.extend(batch.iter().filter(|replayed| chains.contains_key(&replayed.reading.sensor)).copied());
            ControlFlow::Continue(())
        })?;
        for replayed in stretch.iter().rev() {
            let sensor = replayed.reading.sensor;
            let Some(&reading) = chains.get(&sensor).filter(|head| head.time == replayed.reading.time) else {
                continue;
            };
            let previous = admitted(replayed.previous, floor);
            let go_on = visit(sensor, reading, Some(previous));
            match previous.filter(|_| go_on) {
                Some(previous) => chains.insert(sensor, previous),
                None => chains.remove(&sensor),
            };
        }
        for (sensor, trimmed) in chains.extract_if(.., |_, head| head.logged_at > after) {
            let remnant = log.remnant(sensor)?.unwrap_or_default();
            let mut older = remnant.readings.iter().copied().skip_while(|&it| it != trimmed);
            let (is_whole, mut next) = (older.next().is_some() && remnant.is_whole, Some(trimmed));
            while let Some(reading) = next {
                let previous = older.next().map(|it| admitted(Some(it), floor)).or(is_whole.then_some(None));
                next = previous.flatten();
                if !visit(sensor, reading, previous) {
                    break;
                }
            }
        }
        reach = (reach * 2).min(LONGEST_REACH);
    }
    Ok(())
}

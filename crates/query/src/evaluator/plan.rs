//! A layout turned inside out, so that a reading finds what it feeds without searching.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use crate::{
    Every, Fold, Layout, Measure, MeasureNo, Millis, Monitor, Numbered, Predicate, PredicateNo, Relabels, SensorNo,
    Time,
};

/// A plan has a list for each rhythm and sensor. This is 256 rhythms over as many sensors as a depot can have.
const MOST_TAP_LISTS: usize = MOST_MEMBERS;
/// Sensors times the rules that apply to them. Each takes about 100 bytes.
const MOST_TRACKS: usize = 1 << 22;
/// The sensors of all measures together. The finest percentile has 500 measures, and this allows it over 30,000 sensors.
pub const MOST_MEMBERS: usize = 1 << 24;
/// Over thirty years, and far from overflowing when it is added to a time.
const LONGEST: Millis = 1 << 40;

#[derive(Debug)]
pub(super) struct Plan {
    pub layout: Arc<Layout>,
    pub relabels: Relabels,
    pub rhythms: Vec<Rhythm>,
    /// In order, all different.
    pub watches: Vec<Watch>,
    /// By sensor, whether some measure over `latest` reads its `previous`.
    pub needs_previous: Vec<bool>,
    /// By measure, whether it is a count or a sum whose row can be zero. A percentile's buckets are counts that leave out some
    /// of the readings that pass, and its row is null when they are all empty.
    pub needs_zero: Vec<bool>,
}

/// The windowed measures that have the same windows.
#[derive(Debug)]
pub(super) struct Rhythm {
    pub every: Every,
    pub since: Time,
    /// By slot.
    pub measures: Vec<MeasureNo>,
    /// By sensor.
    pub taps: Vec<Vec<Tap>>,
}

/// Where a sensor's readings go if they pass a predicate.
#[derive(Debug)]
pub(super) struct Tap {
    pub predicate: PredicateNo,
    pub slot: u32,
    pub fold: Fold,
}

/// A sensor whose predicate must hold for a while before it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Watch {
    pub sensor: SensorNo,
    pub predicate: PredicateNo,
    pub held_for: Millis,
}

impl Plan {
    /// A layout comes from a peer, so this is where its numbers are checked.
    pub fn new(layout: Arc<Layout>) -> io::Result<Plan> {
        if let Some(number) = layout.measures.iter().position(|measure| !is_sound(measure, &layout)) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the layout's measure {number} is malformed"),
            ));
        }
        if !layout.has_sound_monitors() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "one of the layout's rules is malformed"));
        }
        let mut rhythms = BTreeMap::new();
        let mut watches = Vec::new();
        let mut needs_previous = vec![false; layout.sensors.len()];
        for (number, measure) in (0..).zip(&layout.measures) {
            let Some(every) = measure.rule.every else {
                for (sensor, predicate) in measure.members() {
                    needs_previous[usize::from(sensor)] |= layout.predicates[predicate as usize].reads_previous();
                    watches.extend(measure.held_for.map(|held_for| Watch { sensor, predicate, held_for }));
                }
                continue;
            };
            let since = measure.since.unwrap_or(0).max(every.end_of(-1));
            let rhythm = rhythms.entry((every, since)).or_insert_with(|| Rhythm {
                every,
                since,
                measures: Vec::new(),
                taps: layout.sensors.iter().map(|_| Vec::new()).collect(),
            });
            let (slot, fold) = (rhythm.measures.len() as u32, measure.rule.fold);
            rhythm.measures.push(number);
            for (sensor, predicate) in measure.members() {
                rhythm.taps[usize::from(sensor)].push(Tap { predicate, slot, fold });
            }
        }
        watches.sort_unstable();
        watches.dedup();
        let has_nulls: Vec<_> = layout.predicates.iter().map(Predicate::has_nulls).collect();
        let needs_zero = layout.measures.iter().map(|measure| match measure.rule.fold {
            // Nobody asks whether a window of a sliding row had any readings.
            _ if measure.live_from == Some(Time::MAX) => false,
            Fold::Count => !measure.filter.iter().any(|&predicate| has_nulls[predicate as usize]),
            fold => fold == Fold::Sum,
        });
        let (needs_zero, relabels) = (needs_zero.collect(), layout.relabels());
        Ok(Plan { layout, relabels, rhythms: rhythms.into_values().collect(), watches, needs_previous, needs_zero })
    }

    pub fn over_latest(&self) -> impl Iterator<Item = (MeasureNo, &Measure)> {
        (0..).zip(&self.layout.measures).filter(|(_, measure)| measure.rule.every.is_none())
    }

    pub fn predicate(&self, number: PredicateNo) -> &Predicate {
        &self.layout.predicates[number as usize]
    }

    /// A reading's `previous` in its stay, unless that is another group's to this predicate.
    #[inline]
    pub fn seen_by(&self, predicate: PredicateNo, previous: Option<Numbered>) -> Option<Numbered> {
        if self.relabels.is_empty() || !self.predicate(predicate).is_apart_from_any() {
            return previous;
        }
        let place = |no| self.relabels.stay(&no).iter().position(|&it| it == no).expect("a number is in its own stay");
        previous.filter(|it| !self.predicate(predicate).is_apart_from(place(it.sensor)))
    }

    /// A sensor's watches, with their places in [`Plan::watches`].
    pub fn watches_of(&self, sensor: SensorNo) -> impl Iterator<Item = (usize, &Watch)> {
        let first = self.watches.partition_point(|watch| watch.sensor < sensor);
        self.watches.iter().enumerate().skip(first).take_while(move |(_, watch)| watch.sensor == sensor)
    }
}

impl Layout {
    /// Whether it can be evaluated without a panic, and in bounded memory, and is in the order that its digest assumes.
    pub fn is_sound(&self) -> bool {
        let rhythms: BTreeSet<_> = self.measures.iter().map(|measure| (measure.rule.every, measure.since)).collect();
        let first_cell = |measure: &Measure| measure.feeds.first().map(|feed| feed.cell);
        let is_in_order = self.measures.is_sorted_by(|a, b| first_cell(a) < first_cell(b))
            && self.measures.iter().all(|it| !it.feeds.is_empty() && it.feeds.is_sorted_by(|a, b| a.cell < b.cell));
        is_in_order
            && self.sensors.iter().all(|sensor| sensor.profile().is_sound())
            && rhythms.len() * self.sensors.len() <= MOST_TAP_LISTS
            && self.measures.iter().map(|it| it.sensors.len()).sum::<usize>() <= MOST_MEMBERS
            && self.measures.iter().all(|it| is_sound(it, self))
            && self.has_sound_monitors()
    }

    fn has_sound_monitors(&self) -> bool {
        let is_sound = |Monitor { terms, sensors, uploads_every, .. }: &Monitor| {
            uploads_every.iter().chain([&terms.held_for]).all(|length| (0..=LONGEST).contains(length))
                && terms.since.is_none_or(|time| (-LONGEST..LONGEST << 8).contains(&time))
                && sensors.iter().all(|&sensor| usize::from(sensor) < self.sensors.len())
        };
        let tracks: usize = self.monitors.iter().map(|monitor| monitor.sensors.len()).sum();
        tracks <= MOST_TRACKS
            && self.monitors.iter().all(is_sound)
            && self.site.unless.iter().all(|it| it.is_sound(self.sensors.len()))
    }
}

fn is_sound(measure: &Measure, layout: &Layout) -> bool {
    measure.held_for.is_none_or(|held_for| (0..=LONGEST).contains(&held_for))
        && [1, measure.sensors.len()].contains(&measure.filter.len())
        && measure.sensors.iter().all(|&sensor| usize::from(sensor) < layout.sensors.len())
        && measure.filter.iter().all(|&predicate| (predicate as usize) < layout.predicates.len())
}

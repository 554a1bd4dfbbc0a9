//! Merges the runs that late readings have shown into the record.
//!
//! A listed excursion may have paged and been acknowledged, so it keeps its id and only ever widens. Where a run joins several, one takes
//! in all of it, and the others stay as they were but are marked as cut. So the uncut excursions of a sensor under a rule never overlap.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{DepotId, Extremes, RuleId, RunEnd, SensorNo, Shared, Time};

use super::{Excursion, ExcursionId, ExcursionRecord};
use crate::State;
use crate::state::overlaps::Repeat;

type IdAtDepot = (SensorNo, RuleId, Time);

/// Every id, in the order in which one sensor's are neighbours.
#[derive(Clone, Debug, Default)]
pub(super) struct BySensor(BTreeMap<DepotId, Shared<BTreeSet<IdAtDepot>>>);

impl BySensor {
    pub fn insert(&mut self, id: ExcursionId) {
        self.0.entry(id.depot).or_default().insert((id.sensor, id.rule, id.start));
    }

    pub fn remove(&mut self, id: ExcursionId) {
        self.0.entry(id.depot).or_default().remove(&(id.sensor, id.rule, id.start));
    }
}

/// Some of a run that is an excursion.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    /// The id that it would be listed under.
    pub id: ExcursionId,
    /// The numbers that its sensor's runs go on through.
    pub numbers: &'a [SensorNo],
    pub end: RunEnd,
    pub extremes: Extremes,
    /// Its depot's last break.
    pub broke_at: Option<Time>,
}

impl Run<'_> {
    /// Its end, and whether that is a cut.
    pub fn ending(self) -> Option<(Time, bool)> {
        self.end.time().map(|time| (time, self.end != RunEnd::At(time)))
    }

    /// The first time that is not known to be in it.
    pub fn limit(self) -> Time {
        self.end.time().map_or(Time::MAX, |time| time + Time::from(self.end == RunEnd::After(time)))
    }
}

impl Excursion {
    /// The time of its first reading. Its id has the one that it was first listed with.
    pub fn start(&self, id: ExcursionId) -> Time {
        self.widened_to.unwrap_or(id.start)
    }

    fn limit(&self, id: ExcursionId) -> Time {
        self.end.map_or(Time::MAX, |end| end.max(self.start(id) + 1))
    }
}

impl ExcursionRecord {
    /// The excursions of a sensor, under other rules of this `name`, that had begun and not ended at the start of `id`.
    pub(in crate::state) fn around(&self, id: ExcursionId, name: &str, broke_at: Option<Time>) -> Vec<ExcursionId> {
        let (numbers, extremes) = (&[id.sensor], Extremes::default());
        let rules = self.rules.iter().filter(|(rule, it)| it.name == name && **rule != id.rule);
        let run = |rule| Run { id: ExcursionId { rule, ..id }, numbers, end: RunEnd::Open, extremes, broke_at };
        rules.flat_map(|(&rule, _)| self.overlapping(run(rule), id.start + 1)).collect()
    }

    /// The excursions of a run's sensor and rule that overlap it before `limit`.
    pub(super) fn overlapping(&self, run: Run, limit: Time) -> Vec<ExcursionId> {
        let ExcursionId { start: from, depot, rule, .. } = run.id;
        let index = self.by_sensor.get_or_init(|| {
            let mut index = BySensor::default();
            self.pages.values().flat_map(|page| page.excursions.keys()).for_each(|&id| index.insert(id));
            index
        });
        let Some(index) = index.0.get(&depot) else { return Vec::new() };
        let listed = |&(sensor, rule, start): &IdAtDepot| {
            let id = ExcursionId { start, depot, sensor, rule };
            self.get(id)
                .filter(|it| it.broke_at == run.broke_at)
                .map(|it| (id, it.is_cut, it.start(id) < limit && from < it.limit(id)))
        };
        let goes_on = |&(_, is_cut, overlaps): &(ExcursionId, bool, bool)| is_cut || overlaps;
        let of_number = |&no: &SensorNo| {
            let earlier = index.range((no, rule, Time::MIN)..(no, rule, from)).rev().filter_map(listed);
            let later = index.range((no, rule, from)..=(no, rule, Time::MAX)).filter_map(listed);
            earlier.take_while(goes_on).chain(later.take_while(goes_on))
        };
        run.numbers.iter().flat_map(of_number).filter(|it| it.2).map(|it| it.0).collect()
    }

    /// An excursion that has ended under other labels, which the rule reads, is cut by a run that turns up within it.
    pub(super) fn cut_around(&mut self, run: Run, stay: &[SensorNo]) {
        let numbers = Vec::from_iter(stay.iter().copied().filter(|no| !run.numbers.contains(no)));
        for id in self.overlapping(Run { numbers: &numbers, ..run }, run.limit()) {
            let excursion = self.amend(id);
            excursion.is_cut = excursion.end.is_some();
        }
    }

    /// The excursions of a sensor whose starts have been moved to that of `id`, under whichever rules.
    pub(in crate::state) fn widened_to(&self, id: ExcursionId) -> impl Iterator<Item = (ExcursionId, &Excursion)> {
        let places = (ExcursionId { rule: 0, ..id }, Time::MIN)..=(ExcursionId { rule: RuleId::MAX, ..id }, Time::MAX);
        let ids = self.widened.range(places).map(|&(place, start)| ExcursionId { start, ..place });
        ids.filter_map(|id| Some((id, self.get(id)?)))
    }

    fn widen(&mut self, id: ExcursionId, start: Time, extremes: Extremes) {
        let (place, excursion) = (self.place_of(id), self.amend(id));
        excursion.extremes = excursion.extremes.merge(extremes);
        if start < excursion.start(id) {
            excursion.widened_to = Some(start);
            self.widened.remove(&place);
            self.widened.insert((ExcursionId { start, ..id }, id.start));
        }
    }
}

impl State {
    /// While a run was held as a repeat, late readings may have had part of it listed. Returns whether that has taken it in.
    pub(in crate::state) fn merge_repeat(&mut self, id: ExcursionId, repeat: Repeat, end: RunEnd) -> bool {
        let broke_at = self.cursor(id.depot).broke_at;
        let run = Run { broke_at, id: repeat.place(id), numbers: &[id.sensor], end, extremes: repeat.extremes };
        let mut overlapped = self.excursions.overlapping(run, run.limit());
        overlapped.retain(|&id| self.excursions.get(id).is_some_and(|it| !it.is_cut));
        self.merge_run(run, &overlapped)
    }

    pub(in crate::state) fn list_repeat(&mut self, id: ExcursionId, run: Repeat) {
        self.list_excursion(id, run.extremes);
        if let Some(start) = run.widened_to.filter(|_| self.excursions.get(id).is_some()) {
            self.excursions.widen(id, start, run.extremes);
        }
    }

    /// Widens one of the excursions that a run has `overlapped`, and returns whether it could.
    pub(super) fn merge_run(&mut self, run: Run, overlapped: &[ExcursionId]) -> bool {
        let record = &mut *self.excursions;
        let all = overlapped.iter().filter_map(|&id| Some((id, record.get(id)?.clone())));
        let uncut = Vec::from_iter(all.filter(|it| !it.1.is_cut));
        // One that is open goes on, since its alert is firing.
        let Some(&(id, Excursion { end: old_end, .. })) = uncut.iter().min_by_key(|(id, it)| (it.end.is_some(), *id))
        else {
            // What has been cut stays so.
            let cut = overlapped.iter().min().filter(|_| run.end != RunEnd::Open);
            return cut.map(|&id| record.widen(id, run.id.start, run.extremes)).is_some();
        };
        record.widen(id, run.id.start, run.extremes);
        let mut ending = run.ending();
        for (other, excursion) in uncut {
            record.widen(id, excursion.start(other), excursion.extremes);
            ending = ending.zip(excursion.end).map(|(ours, end)| if end >= ours.0 { (end, false) } else { ours });
            record.amend(other).is_cut = other != id;
        }
        let excursion = record.amend(id);
        (excursion.end, excursion.is_cut) = (ending.map(|it| it.0), ending.is_some_and(|it| it.1));
        if old_end.is_some() && ending.is_none() {
            record.open.insert((id.depot, id.sensor, id.rule), id.start);
            record.outbox.listed(id, self.catalog.labels(id.depot, id.sensor));
        }
        true
    }
}

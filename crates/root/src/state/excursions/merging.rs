//! Finds a sensor's excursions, and widens them by a run that is [found](tiertrack_query::Stage::Found). [`Extent::merge_into`] says how.
//!
//! Looking back finds runs so.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{Catalog, DepotId, Extent, Extremes, RuleId, RunEnd, SensorNo, Shared, Time};

use super::{Excursion, ExcursionId, ExcursionRecord};
use crate::State;
use crate::state::overlaps::Repeat;

type IdAtDepot = (SensorNo, RuleId, Time);

/// A depot's ids, in the order in which one sensor's are neighbours.
#[derive(Clone, Debug, Default)]
struct AtDepot {
    all: BTreeSet<IdAtDepot>,
    /// Those that are not withdrawn, apart by the break that they follow. No other can overlap a run.
    standing: BTreeSet<(Option<Time>, IdAtDepot)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct BySensor(BTreeMap<DepotId, Shared<AtDepot>>);

impl BySensor {
    /// Call again whenever it is withdrawn, or comes back.
    pub fn insert(&mut self, id: ExcursionId, it: &Excursion) {
        let (index, own) = (&mut **self.0.entry(id.depot).or_default(), (id.sensor, id.rule, id.start));
        index.all.insert(own);
        match it.is_withdrawn() {
            true => index.standing.remove(&(it.broke_at, own)),
            false => index.standing.insert((it.broke_at, own)),
        };
    }

    pub fn remove(&mut self, id: ExcursionId, it: &Excursion) {
        let (index, own) = (&mut **self.0.entry(id.depot).or_default(), (id.sensor, id.rule, id.start));
        index.all.remove(&own);
        index.standing.remove(&(it.broke_at, own));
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

impl Excursion {
    /// The time of its first reading. Its id has the one that it was first listed with.
    pub fn start(&self, id: ExcursionId) -> Time {
        self.widened_to.unwrap_or(id.start)
    }

    pub fn extent(&self, id: ExcursionId) -> Extent {
        let Excursion { end, is_cut, extremes, explained_until, has_only_bounds, withdrawn, is_imported, .. } = *self;
        Extent {
            start: self.start(id),
            end,
            is_cut,
            extremes,
            explained_until,
            has_only_bounds,
            withdrawn,
            is_imported,
        }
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

    pub(super) fn index_of(&self, depot: DepotId) -> Option<&BTreeSet<IdAtDepot>> {
        self.at_depot(depot).map(|it| &it.all)
    }

    fn at_depot(&self, depot: DepotId) -> Option<&AtDepot> {
        let index = self.by_sensor.get_or_init(|| {
            let mut index = BySensor::default();
            self.pages.values().flat_map(|page| &page.excursions).for_each(|(&id, it)| index.insert(id, it));
            index
        });
        index.0.get(&depot).map(|ids| &**ids)
    }

    /// All of one sensor's under one rule.
    pub(super) fn of_track(&self, depot: DepotId, sensor: SensorNo, rule: RuleId) -> impl Iterator<Item = ExcursionId> {
        let own = self.index_of(depot).map(|ids| ids.range((sensor, rule, Time::MIN)..=(sensor, rule, Time::MAX)));
        own.into_iter().flatten().map(move |&(.., start)| ExcursionId { start, depot, sensor, rule })
    }

    /// The excursions of a run's sensor and rule that overlap it before `limit`.
    pub(super) fn overlapping(&self, run: Run, limit: Time) -> Vec<ExcursionId> {
        let ExcursionId { start: from, depot, rule, .. } = run.id;
        let Some(AtDepot { standing, .. }) = self.at_depot(depot) else { return Vec::new() };
        let listed = |&(_, (sensor, rule, start)): &(_, IdAtDepot)| {
            let id = ExcursionId { start, depot, sensor, rule };
            self.get(id).map(|it| (id, it.is_cut, it.extent(id).overlaps(from, limit)))
        };
        let goes_on = |&(_, is_cut, overlaps): &(ExcursionId, bool, bool)| is_cut || overlaps;
        let of_number = |&no: &SensorNo| {
            let at = |start| (run.broke_at, (no, rule, start));
            let earlier = standing.range(at(Time::MIN)..at(from)).rev().filter_map(listed);
            let later = standing.range(at(from)..=at(Time::MAX)).filter_map(listed);
            earlier.take_while(goes_on).chain(later.take_while(goes_on))
        };
        run.numbers.iter().flat_map(of_number).filter(|it| it.2).map(|it| it.0).collect()
    }

    /// The excursions of a sensor whose starts have been moved to that of `id`, under whichever rules.
    pub(in crate::state) fn widened_to(&self, id: ExcursionId) -> impl Iterator<Item = (ExcursionId, &Excursion)> {
        let places = (ExcursionId { rule: 0, ..id }, Time::MIN)..=(ExcursionId { rule: RuleId::MAX, ..id }, Time::MAX);
        let ids = self.widened.range(places).map(|&(place, start)| ExcursionId { start, ..place });
        ids.filter_map(|id| Some((id, self.get(id)?)))
    }

    /// It stays among the open, or out of them.
    pub(super) fn reshape(&mut self, id: ExcursionId, new: Extent) {
        let (place, it) = (self.place_of(id), self.amend(id));
        (it.end, it.is_cut, it.extremes, it.has_only_bounds) = (new.end, new.is_cut, new.extremes, new.has_only_bounds);
        it.explained_until = match it.explained_at_most {
            Some(most) => new.explained_until.min(Some(most)).filter(|&until| new.start <= until),
            None => new.explained_until,
        };
        if new.start != it.start(id) {
            let moved_to = Some(new.start).filter(|&start| start != id.start);
            it.widened_to = moved_to;
            self.widened.remove(&place);
            self.widened.extend(moved_to.map(|start| (ExcursionId { start, ..id }, id.start)));
        }
        self.unreviewed.extend(new.explained_until.map(|_| id));
    }

    /// Its notes stop counting too.
    pub(super) fn page_again(&mut self, catalog: &Catalog, id: ExcursionId, now: Time) {
        self.recounting(id, |excursion| {
            excursion.alerts.has_alerted |= !excursion.is_explained;
            excursion.renew(now);
        });
        self.raise_alert(catalog, id);
    }
}

impl State {
    /// While a run was held as a repeat, late readings may have had part of it listed. Returns whether that has taken it in.
    pub(in crate::state) fn merge_repeat(&mut self, id: ExcursionId, repeat: Repeat, end: RunEnd) -> bool {
        let broke_at = self.cursor(id.depot).broke_at;
        let run = Run { broke_at, id: repeat.place(id), numbers: &[id.sensor], end, extremes: repeat.extremes };
        let mut overlapped = self.excursions.overlapping(run, run.end.limit());
        overlapped.retain(|&id| self.excursions.get(id).is_some_and(|it| !it.is_cut));
        self.merge_run(run, &overlapped)
    }

    pub(in crate::state) fn list_repeat(&mut self, id: ExcursionId, run: Repeat) {
        self.list_excursion(id, run.extremes);
        if let Some(mut extent) = self.excursions.get(id).map(|it| it.extent(id)) {
            run.widened_to
                .into_iter()
                .for_each(|start| extent.widen(Extent::of_run(start, RunEnd::Open, run.extremes)));
            extent.explained_until = extent.explained_until.or(run.explained_until);
            extent.has_only_bounds |= run.has_only_bounds;
            self.excursions.reshape(id, extent);
        }
    }

    /// Widens one of the excursions that a run has `overlapped`, and returns whether it could.
    pub(super) fn merge_run(&mut self, run: Run, overlapped: &[ExcursionId]) -> bool {
        let (record, now) = (&mut *self.excursions, self.ticked_at.unwrap_or(run.id.start));
        let old = BTreeMap::from_iter(overlapped.iter().filter_map(|&id| Some((id, record.get(id)?.extent(id)))));
        let mut new = Vec::from_iter(old.values().copied());
        let is_merged = Extent::of_run(run.id.start, run.end, run.extremes).merge_into(&mut new);
        for ((id, old), new) in old.into_iter().zip(new).filter(|((_, old), new)| old != new) {
            record.reshape(id, new);
            if old.end.is_some() && new.end.is_none() {
                record.open.insert((id.depot, id.sensor, id.rule), id.start);
                record.page_again(&self.catalog, id, now);
            }
        }
        is_merged
    }
}

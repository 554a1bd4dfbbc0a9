//! Whose an excursion is, once its sensor has been relabelled.

use std::collections::BTreeMap;

use tiertrack_protocol::share::{self, Part, Reach, Term};
use tiertrack_query::{Catalog, ExcursionEvent, Relabels, RuleSet, RunEnd, SensorNo, Stage, Time, Version};

use super::merging::Run;
use super::{ExcursionId, ExcursionRecord, Report};
use crate::State;

impl State {
    /// Call once an event has been applied. It notes the number that the event names, in the excursions that it told of.
    pub(super) fn note_number(&mut self, Report { depot, relabels, .. }: Report, event: &ExcursionEvent) {
        let (start, limit) = match event.stage {
            Stage::Found { start, end } | Stage::Run { start, end, .. } => (start, end.limit()),
            Stage::Confirmed(start) => (start, start + 1),
            Stage::Ended(end) | Stage::Cut(end) => (end - 1, end),
            _ => (event.at - 1, event.at),
        };
        let id = ExcursionId { start, depot, sensor: event.sensor, rule: event.rule };
        let (numbers, broke_at) = (self.run_numbers(&id, relabels), self.cursor(depot).broke_at);
        let Some(extremes) = event.extremes.filter(|_| numbers.len() > 1) else { return };
        for id in self.excursions.overlapping(Run { id, numbers, end: RunEnd::Open, extremes, broke_at }, limit) {
            let excursion = self.excursions.amend(id);
            excursion.last_told = excursion.last_told.max(Some(event.sensor));
        }
    }

    /// Call when rules may have left the catalog, which had those of `before`. Only its rule tells which relabels cut a run.
    pub(super) fn keep_reaches(&mut self, before: &RuleSet) {
        let has_left = |id| self.catalog.rules.get(id).is_none() && self.excursions.rules.contains_key(&id);
        let (gone, mut relabels) = (BTreeMap::from_iter(before.all().filter(|it| has_left(it.0))), BTreeMap::new());
        if gone.is_empty() {
            return;
        }
        let cut_short = self.excursions.newest_first(None, false).filter_map(|(id, _)| {
            let rule = gone.get(&id.rule)?;
            let relabels = relabels.entry(id.depot).or_insert_with(|| self.catalog.relabels_at(id.depot));
            let numbers = self.catalog.run_numbers(rule, (id.depot, relabels), &id.sensor);
            (numbers != relabels.stay(&id.sensor)).then(|| (id, Reach::of(numbers, id.sensor)))
        });
        for (id, reach) in Vec::from_iter(cut_short) {
            self.excursions.amend(id).reach = Some(reach);
        }
    }
}

impl ExcursionRecord {
    /// The numbers that an excursion's run can go on through.
    pub(super) fn numbers_of<'a>(
        &self,
        id: &'a ExcursionId,
        (catalog, relabels): (&Catalog, &'a Relabels),
    ) -> &'a [SensorNo] {
        let stay = relabels.stay(&id.sensor);
        match catalog.rules.get(id.rule) {
            Some(rule) => catalog.run_numbers(rule, (id.depot, relabels), &id.sensor),
            None => self.get(*id).and_then(|it| Some(it.reach?.within(stay, id.sensor, it.last_told))).unwrap_or(stay),
        }
    }

    /// What the owner of some of a depot's numbers has of an excursion there. `time_of` says when a fleet came into force.
    pub(crate) fn part_of(
        &self,
        id: ExcursionId,
        (catalog, relabels): (&Catalog, &Relabels),
        time_of: impl Fn(Version) -> Time,
        is_own: impl Fn(SensorNo) -> bool,
    ) -> Option<Part> {
        let numbers = self.numbers_of(&id, (catalog, relabels));
        if numbers.len() == 1 {
            return is_own(id.sensor).then(|| Part::whole(id.sensor));
        }
        let term = |&sensor: &SensorNo| Term {
            sensor,
            from: time_of(catalog.depots[id.depot as usize].sensors[usize::from(sensor)].added),
            to: self.retired_at.get(&(id.depot, sensor)).copied().unwrap_or(Time::MAX),
        };
        let it = self.get(id)?;
        let run = share::Run { listed_under: id.sensor, last_told: it.last_told, extent: it.extent(id) };
        run.part(&Vec::from_iter(numbers.iter().map(term)), is_own)
    }
}

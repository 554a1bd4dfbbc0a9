//! Whose an excursion is, once its sensor has been relabelled.

use tiertrack_protocol::share::{self, Part, Term};
use tiertrack_query::{Catalog, ExcursionEvent, Relabels, RunEnd, SensorNo, Stage, Time, Version};

use super::merging::Run;
use super::{ExcursionId, ExcursionRecord, Report};
use crate::State;

impl State {
    /// Call once an event has been applied. It notes the number that the event names, in the excursions that it told of.
    pub(super) fn note_number(&mut self, Report { depot, relabels, .. }: Report, event: &ExcursionEvent) {
        let (start, limit) = match event.stage {
            Stage::Found { start, end } => (start, end.limit()),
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
}

impl ExcursionRecord {
    /// What the owner of some of a depot's numbers has of an excursion there. `time_of` says when a fleet came into force.
    pub(crate) fn part_of(
        &self,
        id: ExcursionId,
        (catalog, relabels): (&Catalog, &Relabels),
        time_of: impl Fn(Version) -> Time,
        is_own: impl Fn(SensorNo) -> bool,
    ) -> Option<Part> {
        let numbers = match catalog.rules.get(id.rule) {
            Some(rule) => catalog.run_numbers(rule, (id.depot, relabels), &id.sensor),
            None => relabels.stay(&id.sensor),
        };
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

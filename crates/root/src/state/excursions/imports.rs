//! Excursions from a file of old readings, which page nobody.
//!
//! One is **imported** if only batches that were posted as history have listed or changed it, and it ended before its sensor's name was
//! first in the fleet. Any outage comes after that time, so no misuse of the flag can swallow the page of a sensor that is being watched.

use tiertrack_query::{Extent, News, RunEnd, Stage, Time};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;

impl State {
    /// Has `take` apply some news, and notes what that has done to the excursions of history.
    pub(super) fn watch_imports(
        &mut self,
        report: Report,
        news: News,
        is_history: bool,
        take: impl FnOnce(&mut State, News),
    ) {
        let (event, range, starts) = match &news {
            _ if !is_history && self.excursions.history.is_empty() => return take(self, news),
            News::Restatement(it) => {
                (it.heading, it.range.clone(), it.runs.iter().map(|it| (it.sensor, it.start)).collect())
            }
            News::Event(it) => match (it.stage, it.stage.run()) {
                (_, Some((start, end))) => (*it, start..end.limit(), vec![(it.sensor, start)]),
                (Stage::Ended(end) | Stage::Cut(end), _) => (*it, end - 1..end, Vec::new()),
                _ => return take(self, news),
            },
        };
        let id = ExcursionId { start: range.start, depot: report.depot, sensor: event.sensor, rule: event.rule };
        let (numbers, broke_at) = (self.run_numbers(&id, report.relabels), self.cursor(id.depot).broke_at);
        let (record, run) =
            (&self.excursions, Run { id, numbers, end: RunEnd::Open, extremes: Default::default(), broke_at });
        let outline = |it: Extent| (it.start, it.end, it.extremes);
        let near = record.overlapping(run, range.end).into_iter().chain(record.anchored_in(run, range).map(|it| it.0));
        let (old, mut others): (Vec<_>, Vec<_>) = near.partition(|id| record.history.contains(id));
        others.retain(|&id| record.get(id).is_some_and(|it| !it.is_withdrawn()));
        let old = Vec::from_iter(old.into_iter().filter_map(|id| Some((id, outline(record.get(id)?.extent(id))))));
        let new = starts.into_iter().map(|(sensor, start)| ExcursionId { start, sensor, ..id });
        let new = Vec::from_iter(new.filter(|&id| is_history && record.get(id).is_none()));
        take(self, news);
        let joined_to = Vec::from_iter(others.iter().filter_map(|&id| self.excursions.get(id)?.withdrawn?.joined_to));
        for (id, was) in old {
            let has_changed = self.excursions.get(id).is_some_and(|it| outline(it.extent(id)) != was);
            if !is_history && has_changed || joined_to.contains(&(id.rule, id.start)) {
                self.excursions.history.remove(&id);
            }
            self.review_import(id);
        }
        for id in new {
            if self.excursions.get(id).is_some() {
                self.excursions.history.insert(id);
                self.review_import(id);
            }
        }
    }

    fn review_import(&mut self, id: ExcursionId) {
        let Some(it) = self.excursions.get(id).filter(|it| !it.is_withdrawn()) else { return };
        let is_imported =
            self.excursions.history.contains(&id) && it.end.is_some_and(|end| end < self.first_in_fleet(id));
        let (end, is_explained, now) = (it.end, it.is_explained, self.ticked_at.unwrap_or(id.start));
        if is_imported == it.is_imported {
            return;
        }
        let record = &mut *self.excursions;
        record.recounting(id, |it| it.is_imported = is_imported);
        if is_imported {
            record.outbox.forget(id);
        } else if !is_explained {
            record.page_again(&self.catalog, id, now);
            end.into_iter().for_each(|_| record.outbox.ended(id, now));
        }
    }

    /// Of an excursion's sensor, at any depot.
    fn first_in_fleet(&self, id: ExcursionId) -> Time {
        let sensor = |(depot, no): (u32, u16)| &self.catalog.depots[depot as usize].sensors[usize::from(no)];
        let own = sensor((id.depot, id.sensor));
        // Only a later sensor can have been elsewhere before, and looking for that reads the whole fleet.
        let places =
            if own.added == 0 { Vec::new() } else { self.catalog.places_of([&*own.name]).into_iter().collect() };
        self.timeline.time_of(places.into_iter().map(|place| sensor(place).added).fold(own.added, Ord::min))
    }
}

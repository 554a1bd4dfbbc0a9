//! Excursions from a file of old readings, which page nobody.
//!
//! One is **imported** if only batches that were posted as history have listed or changed it, and it ended before its sensor's name was
//! first in the fleet. Any outage comes after that time, so no misuse of the flag can swallow the page of a sensor that is being watched.

use std::collections::BTreeSet;

use tiertrack_query::{Extent, News, RunEnd, Stage, Time};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;
use crate::state::ended_repeats::EndedRepeats;

impl State {
    /// Has `take` apply some news, and notes what that has done to the excursions of history.
    pub(super) fn watch_imports(
        &mut self,
        report: Report,
        (news, is_history): (News, bool),
        ended: &mut EndedRepeats,
        take: impl FnOnce(&mut State, News, &mut EndedRepeats),
    ) {
        let (event, range, starts) = match &news {
            _ if !is_history && self.excursions.history.is_empty() => return take(self, news, ended),
            News::Spells(..) => return take(self, news, ended),
            News::Restatement(it) => {
                (it.heading, it.range.clone(), it.runs.iter().map(|it| (it.sensor, it.start)).collect())
            }
            News::Event(it) => match (it.stage, it.stage.run()) {
                (_, Some((start, end))) => (*it, start..end.limit(), vec![(it.sensor, start)]),
                (Stage::Ended(end) | Stage::Cut(end), _) => (*it, end - 1..end, Vec::new()),
                _ => return take(self, news, ended),
            },
        };
        let id = ExcursionId { start: range.start, depot: report.depot, sensor: event.sensor, rule: event.rule };
        let (numbers, broke_at) = (self.run_numbers(&id, report.relabels), self.cursor(id.depot).broke_at);
        let (record, run) =
            (&self.excursions, Run { id, numbers, end: RunEnd::Open, extremes: Default::default(), broke_at });
        let unlisted = ended.near(id.rule, numbers, self.bearing_on(&range)).map(|it| it.0);
        let near = record.overlapping(run, range.end).into_iter().chain(record.anchored_in(run, range).map(|it| it.0));
        let near = near.chain(unlisted).filter_map(|id| Some((id, self.extent_so_far(id, ended)?)));
        let (old, others): (Vec<_>, Vec<_>) = near.partition(|it| record.history.contains(&it.0));
        let others = others.into_iter().filter(|it| it.1.withdrawn.is_none() && !it.1.is_cut);
        let others = BTreeSet::from_iter(others.map(|it| it.0.start));
        let new = starts.into_iter().map(|(sensor, start)| ExcursionId { start, sensor, ..id });
        let new = Vec::from_iter(new.filter(|&id| is_history && self.extent_so_far(id, ended).is_none()));
        take(self, news, ended);
        let outline = |it: Extent| (it.start, it.end, it.extremes);
        for (id, was) in old.into_iter().map(|it| (it.0, Some(it.1))).chain(new.into_iter().map(|id| (id, None))) {
            let is_only_history = |it: Extent| {
                (is_history || was.map(outline) == Some(outline(it)))
                    && others.range(it.start..).next().is_none_or(|&other| !it.overlaps(other, other + 1))
            };
            match self.extent_so_far(id, ended).is_some_and(is_only_history) {
                true => self.excursions.history.insert(id),
                false => self.excursions.history.remove(&id),
            };
            self.review_import(id);
        }
    }

    /// A run that another version of its rule may have too is listed only at the end of its report.
    fn extent_so_far(&self, id: ExcursionId, ended: &EndedRepeats) -> Option<Extent> {
        let unlisted = || {
            let &(_, run, end, is_cut) =
                ended.near(id.rule, &[id.sensor], id.start..id.start + 1).find(|it| it.0 == id)?;
            Some(run.extent(Some((end, is_cut))))
        };
        self.excursions.get(id).map(|it| it.extent(id)).or_else(unlisted)
    }

    /// Call for each such run, once it has been listed or found to be a repeat.
    pub(super) fn settle_import(&mut self, id: ExcursionId) {
        if self.excursions.history.contains(&id) && self.excursions.get(id).is_none() {
            self.excursions.history.remove(&id);
        }
        self.review_import(id);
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

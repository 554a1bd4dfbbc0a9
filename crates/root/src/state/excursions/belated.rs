//! Runs that a move has held up until after the end of their rule.
//!
//! Their readings were acknowledged in time, but were passed on, or were pending, so the rule's end in the log is no guide. Such a run is
//! listed if its own times confirm it before the rule ended, unless some version of the rule has it already. It is never open: one
//! whose end is not known is cut where the rule ended.

use tiertrack_query::{
    DepotId, ExcursionEvent, Extent, Extremes, RunEnd, RunProof, Stage, Time, as_repeatable, has_mark,
};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;
use crate::state::overlaps::Repeat;

impl State {
    /// Whether a depot may have acknowledged readings of a moved sensor that have yet to count. Rules that have ended wait for those.
    pub(super) fn holds_up_moved_readings(&self, depot: DepotId) -> bool {
        let (cursor, mut stays) = (self.cursor(depot), self.catalog.depots[depot as usize].stays.values());
        stays.any(|stay| cursor.pending > 0 || stay.left.as_ref().is_some_and(|left| left.version > cursor.released))
    }

    /// Those of a report's events that are belated, and the others. The marks are in neither.
    pub(super) fn part_belated(
        &self,
        report: Report,
        events: &[ExcursionEvent],
    ) -> (Vec<ExcursionEvent>, Vec<ExcursionEvent>) {
        let is_marked = has_mark(events, Stage::Belated);
        // The depots of release 0.5.0 marked none.
        let was_so = |event: &ExcursionEvent| {
            let terms = self.catalog.rules.get(event.rule).map(|it| it.terms);
            self.is_as_release_0_5()
                && !self.is_as_release_0_4
                && terms.is_some_and(|it| report.before.is_past_end_of(it))
        };
        let events = events.iter().copied().filter(|it| !matches!(it.stage, Stage::Belated | Stage::History));
        events.partition(|event| is_marked(event) || was_so(event))
    }

    /// Call once the rules that are in force have had their events.
    pub(super) fn take_belated(&mut self, report: Report, belated: Vec<ExcursionEvent>) {
        let first = |event: &ExcursionEvent| report.relabels.stay(&event.sensor)[0];
        let as_found = |event: ExcursionEvent| match event.stage {
            Stage::Run { start, end, proof: RunProof::Sure | RunProof::Thin | RunProof::ThinBy(_) } => {
                ExcursionEvent { stage: Stage::Found { start, end }, ..event }
            }
            _ => event,
        };
        for event in as_repeatable(belated.into_iter().map(as_found).collect(), |event| (event.rule, first(event))) {
            self.take_belated_event(report, event);
        }
    }

    fn take_belated_event(&mut self, Report { depot, relabels, .. }: Report, event: ExcursionEvent) {
        let (start, end) = match event.stage {
            Stage::Found { start, end } => (start, end),
            Stage::Ended(end) => (end - 1, RunEnd::At(end)),
            Stage::Explained { from, .. } => (from, RunEnd::After(from)),
            _ => return,
        };
        let rule = self.catalog.rules.get(event.rule);
        let Some((terms, ended_at)) = rule.and_then(|it| Some((it.terms, it.ended_at?))) else { return };
        let end = if end.limit() <= ended_at { end } else { RunEnd::Cut(ended_at) };
        let id = ExcursionId { start, depot, sensor: event.sensor, rule: event.rule };
        let (numbers, broke_at) = (self.run_numbers(&id, relabels), self.cursor(depot).broke_at);
        let run = Run { id, numbers, end, extremes: event.extremes.unwrap_or_default(), broke_at };
        let listed = self.listed_by_any_version(run);
        let is_in_force = start + terms.held_for <= ended_at && terms.since < end.time();
        if let (Stage::Found { .. }, Some((end, is_cut))) = (event.stage, end.ending())
            && is_in_force
            && listed.is_empty()
            && self.excursions.get(id).is_none()
        {
            self.list_ended_excursion(id, Repeat::new(start, run.extremes), end, is_cut);
            self.excursions.amend(id).is_belated = true;
        }
        // Its readings come a parcel at a time.
        if let Some(id) = listed.into_iter().find(|it| it.rule == event.rule)
            && let Some(it) = self.excursions.get(id).filter(|it| it.is_belated)
        {
            let extent = amended(it.extent(id), event, (start, end));
            self.excursions.reshape(id, extent);
        }
    }

    /// A version that explains the run by another `unless` does not count, since this one may have to page.
    fn listed_by_any_version(&self, run: Run) -> Vec<ExcursionId> {
        let (record, alike) = (&self.excursions, self.rules_like(run.id.rule));
        let name = self.catalog.rules.get(run.id.rule).map(|it| &it.name);
        let versions = record.rules.iter().filter(|it| Some(&it.1.name) == name).map(|it| *it.0);
        let under = |rule| record.overlapping(Run { id: ExcursionId { rule, ..run.id }, ..run }, run.end.limit());
        let pages_alike = |id: &ExcursionId| {
            id.rule == run.id.rule
                || alike.contains(&id.rule)
                || record.get(*id).is_some_and(|it| it.explained_until.is_none())
        };
        versions.flat_map(under).filter(pages_alike).collect()
    }
}

/// After an event that tells of this much of its run.
fn amended(mut extent: Extent, event: ExcursionEvent, (start, end): (Time, RunEnd)) -> Extent {
    let extremes = event.extremes.into_iter().fold(extent.extremes, Extremes::merge);
    extent.widen(Extent::of_run(start, end, extremes));
    extent.explain(event.stage);
    if let RunEnd::At(end) = end
        && (extent.is_cut || extent.ends_by(end))
    {
        (extent.end, extent.is_cut) = (Some(end), false);
    }
    extent
}

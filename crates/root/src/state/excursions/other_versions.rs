//! A run that two versions of a rule both find is listed under one of them. It must still page as the other has it, if that was in force.

use tiertrack_query::Time;

use super::ExcursionId;
use crate::State;

impl State {
    /// The excursions that stand for a run which ends at `end`, if its own rule was in force for it and may page otherwise than theirs.
    pub(in crate::state) fn twins_paging_otherwise(&self, run: ExcursionId, end: Time) -> Vec<ExcursionId> {
        let Some(own) = self.catalog.rules.get(run.rule).filter(|_| !self.is_as_release_0_4) else { return Vec::new() };
        if own.terms.since >= Some(end) || own.ended_at.is_some_and(|at| at < run.start + own.terms.held_for) {
            return Vec::new();
        }
        let differs = |twin: &ExcursionId| {
            self.catalog.rules.get(twin.rule).is_none_or(|it| it.text.unless != own.text.unless)
                || self.excursions.rule(twin.rule).severity != own.text.severity
        };
        self.twins_of(run).filter(differs).collect()
    }

    /// Call when a run is left unlisted, since it is a repeat.
    pub(in crate::state) fn page_twins_as(&mut self, run: ExcursionId, explained_until: Option<Time>, end: Time) {
        for twin in self.twins_paging_otherwise(run, end) {
            let (record, rules) = (&mut *self.excursions, &self.catalog.rules);
            let Some(own) = rules.get(run.rule) else { return };
            if explained_until < Some(end) && rules.get(twin.rule).is_none_or(|it| it.text.unless != own.text.unless) {
                let it = record.amend(twin);
                it.explained_at_most =
                    it.explained_at_most.into_iter().chain(explained_until.or(Some(Time::MIN))).min();
                let extent = it.extent(twin);
                record.reshape(twin, extent);
            }
            if twin.rule < run.rule && own.terms.since <= Some(run.start) {
                record.rules.entry(run.rule).or_insert_with(|| rules.ids.caption(own));
                record.amend(twin).pages_as = Some(run.rule);
                record.follow_severity(twin);
            }
        }
    }
}

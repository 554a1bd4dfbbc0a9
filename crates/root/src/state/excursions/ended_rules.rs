//! A rule that has been edited or deleted goes on correcting what it has listed, by its own `when`, `for` and `unless`.
//!
//! It stays in the layouts of the depots where it has excursions. Those report its restatements and explanations of the time before its
//! end, and nothing else. So no later version has to guess what late readings mean under an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{DepotId, ExcursionEvent, Millis, RuleId, Time};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;

/// A logger's file may be imported a quarter late. A version is dropped at the first change of rules after this.
const CORRECTS_FOR: Millis = 90 * 86_400_000;
/// Each costs its depots a test for each reading, as a rule in force does. The oldest go first, so that no change is refused.
const MOST_CORRECTING: usize = 100;

impl State {
    /// The ended rules that are to be kept for that, each with the depots where it has excursions.
    pub(super) fn rules_that_correct(&self) -> BTreeMap<RuleId, BTreeSet<DepotId>> {
        let (since, mut depots) = (self.ticked_at.map(|now| now - CORRECTS_FOR), BTreeMap::new());
        let recent = self.catalog.rules.all().filter(|(_, it)| it.ended_at.is_some() && it.ended_at >= since);
        depots.extend(recent.filter(|_| !self.is_as_release_0_6()).map(|(id, _)| (id, BTreeSet::new())));
        for (id, _) in self.excursions.newest_first(None, false).take(if depots.is_empty() { 0 } else { usize::MAX }) {
            depots.entry(id.rule).and_modify(|it| it.extend([id.depot]));
        }
        let mut kept = Vec::from_iter(depots.into_iter().filter(|it| !it.1.is_empty()));
        kept.sort_by_key(|it| self.catalog.rules.get(it.0).map(|rule| rule.terms.ended));
        kept.into_iter().rev().take(MOST_CORRECTING).collect()
    }

    /// Whether an event is past the end of its rule in its depot's log.
    pub(super) fn is_past_its_rule(&self, Report { depot, before, .. }: Report, event: &ExcursionEvent) -> bool {
        let rule = self.catalog.rules.get(event.rule);
        rule.is_none_or(|it| before.is_past_end_of(it.terms) || self.timed_ends.is_past(depot, event))
    }

    /// If an event may correct what its rule listed before it ended, that rule's end and its `for`.
    pub(super) fn end_corrected_by(&self, report: Report, event: &ExcursionEvent) -> Option<(Time, Millis)> {
        let rule = self.catalog.rules.get(event.rule).filter(|_| !self.is_as_release_0_6())?;
        let is_news = event.at > report.before.time || !report.before.is_past_end_of(rule.terms);
        let ended_at = rule.ended_at.filter(|_| is_news && self.is_past_its_rule(report, event))?;
        Some((ended_at, rule.terms.held_for))
    }

    /// Of one log time's events. A later version then finds that its run is listed already, just as it has it.
    pub(super) fn put_corrections_first(&self, report: Report, events: &mut [ExcursionEvent]) {
        for together in events.chunk_by_mut(|a, b| a.at == b.at) {
            together.sort_by_key(|it| self.end_corrected_by(report, it).is_none());
        }
    }

    /// The earlier versions of a rule that have listed something, and that a report's depot no longer follows.
    pub(super) fn unfollowed_versions(&self, rule: RuleId, report: Report) -> impl Iterator<Item = RuleId> {
        let name = self.catalog.rules.get(rule).filter(|_| !self.is_as_release_0_4).map(|it| &it.name);
        let versions = self.excursions.rules.range(..rule).filter(move |it| Some(&it.1.name) == name).map(|it| *it.0);
        versions.filter(move |&id| {
            self.catalog.rules.get(id).is_none_or(|it| {
                report.before.is_past_end_of(it.terms) && (self.is_as_release_0_6() || !it.is_for(report.depot))
            })
        })
    }

    /// Late readings have changed the time from a run's start to `limit`. What nobody corrects there no longer passes for exact.
    pub(super) fn doubt_uncorrected(&mut self, report: Report, run: Run, limit: Time) {
        let under = |rule| self.excursions.overlapping(Run { id: ExcursionId { rule, ..run.id }, ..run }, limit);
        let versions = self.unfollowed_versions(run.id.rule, report).filter(|_| !self.is_as_release_0_6());
        for id in Vec::from_iter(versions.flat_map(under)) {
            self.excursions.amend(id).has_only_bounds = true;
        }
    }
}

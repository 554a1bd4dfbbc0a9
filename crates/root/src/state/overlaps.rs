//! Lists a run once where a rule and its replacement are both in force.
//!
//! They always are for a while: the new one starts at the root's cursor, and the old one ends where the depot hears. A run that both
//! find is listed under whichever confirms it first, and is a *repeat* under the other. That lists it too only if it proves to be
//! another run: if it ends elsewhere, or outlasts the listed one, as it does when a change of rule has cut that.

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, ExcursionEvent, Extremes, RuleId, SensorNo, Stage, Time};

use super::State;
use super::excursions::{ExcursionId, ExcursionRecord};

/// A run in progress that is listed under another rule of the same name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Repeat {
    start: Time,
    extremes: Extremes,
}

/// One that has ended in the report in hand, with its end and whether that was a cut.
pub(super) type EndedRepeat = (ExcursionId, Extremes, Time, bool);

impl ExcursionRecord {
    pub(super) fn take_repeats(&mut self, depot: DepotId) -> Vec<(ExcursionId, Extremes)> {
        let own = self.repeats.range((depot, 0, 0)..=(depot, SensorNo::MAX, RuleId::MAX));
        let own =
            own.map(|(&(_, sensor, rule), it)| (ExcursionId { start: it.start, depot, sensor, rule }, it.extremes));
        let taken = Vec::from_iter(own);
        for (id, _) in &taken {
            self.repeats.remove(&(depot, id.sensor, id.rule));
        }
        taken
    }

    fn hold(&mut self, id: ExcursionId, extremes: Extremes) {
        self.repeats.insert((id.depot, id.sensor, id.rule), Repeat { start: id.start, extremes });
    }
}

impl State {
    /// How the excursions have ended that begin as this run does, under other rules of the same name.
    fn ends_of_twins(&self, id: ExcursionId) -> Vec<Option<(Time, bool)>> {
        let name = self.catalog.rules.get(id.rule).map(|rule| &rule.name);
        let twins =
            self.excursions.of_same_run(id).filter(|(other, _)| Some(&self.excursions.rule(other.rule).name) == name);
        twins.map(|(_, twin)| twin.end.map(|end| (end, twin.is_cut))).collect()
    }

    /// Takes a run that has just been confirmed. [`State::review_repeats`] must follow.
    pub(super) fn list_or_hold(&mut self, id: ExcursionId, extremes: Extremes) {
        match self.excursions.get(id) {
            Some(_) => {}
            None if self.ends_of_twins(id).is_empty() => self.list_excursion(id, extremes),
            None => self.excursions.hold(id, extremes),
        }
    }

    /// Returns whether the event is of a repeat.
    pub(super) fn follow_repeat(
        &mut self,
        depot: DepotId,
        event: ExcursionEvent,
        ended: &mut Vec<EndedRepeat>,
    ) -> bool {
        let ExcursionEvent { rule, sensor, stage, extremes, .. } = event;
        let Some(&repeat) = self.excursions.repeats.get(&(depot, sensor, rule)) else { return false };
        let id = ExcursionId { start: repeat.start, depot, sensor, rule };
        let extremes = extremes.into_iter().fold(repeat.extremes, Extremes::merge);
        if let Stage::Ended(end) | Stage::Cut(end) = stage {
            self.excursions.repeats.remove(&(depot, sensor, rule));
            ended.push((id, extremes, end.max(id.start), stage == Stage::Cut(end)));
        } else {
            self.excursions.hold(id, extremes);
        }
        true
    }

    /// Call once a report's events have been taken, and what it has overtaken has been cut. It lists the repeats that are other runs.
    pub(super) fn review_repeats(&mut self, depot: DepotId, ended: Vec<EndedRepeat>) {
        for (id, extremes, end, is_cut) in ended {
            if !self.ends_of_twins(id).contains(&Some((end, is_cut))) {
                self.list_ended_excursion(id, extremes, end, is_cut);
            }
        }
        for (id, extremes) in self.excursions.take_repeats(depot) {
            let twins = self.ends_of_twins(id);
            match self.cut_at(id) {
                None if twins.contains(&None) => self.excursions.hold(id, extremes),
                None => self.list_excursion(id, extremes),
                // As far as it was followed, it was the listed run.
                Some(_) if twins.iter().any(|end| end.is_none_or(|(_, is_cut)| is_cut)) => {}
                Some(end) => self.list_ended_excursion(id, extremes, end, true),
            }
        }
    }
}

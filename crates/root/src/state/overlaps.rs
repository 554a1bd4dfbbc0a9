//! Lists a run once where a rule and its replacement are both in force.
//!
//! They are if a log has leapt ahead unheard. The old rule holds until it was really replaced, but the new one has been promised every
//! reading after its `since`, which is earlier in that log. A run that both find is listed under whichever confirms it first. The other
//! lists it only if it outlasts the overlap, as a new rule lists any run that the change has cut.

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, ExcursionEvent, Extremes, RuleId, SensorNo, Stage, Time};

use super::State;
use super::excursions::{ExcursionId, ExcursionRecord};

/// A run in progress that is listed under another rule of the same name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Repeat {
    start: Time,
    extremes: Extremes,
    /// The log time at which the earlier of the two rules ends.
    until: Time,
}

impl ExcursionRecord {
    pub(super) fn take_repeats(
        &mut self,
        depot: DepotId,
        is_wanted: impl Fn(ExcursionId, Repeat) -> bool,
    ) -> Vec<(ExcursionId, Repeat)> {
        let own = self.repeats.range((depot, 0, 0)..=(depot, SensorNo::MAX, RuleId::MAX));
        let own = own.map(|(&(_, sensor, rule), &it)| (ExcursionId { start: it.start, depot, sensor, rule }, it));
        let taken = Vec::from_iter(own.filter(|&(id, it)| is_wanted(id, it)));
        for (id, _) in &taken {
            self.repeats.remove(&(depot, id.sensor, id.rule));
        }
        taken
    }
}

impl State {
    /// Returns whether the run is listed under another rule of the same name that is in force at the log time `at`.
    pub(super) fn hold_if_repeat(&mut self, id: ExcursionId, extremes: Extremes, at: Time) -> bool {
        let Some(own) = self.catalog.rules.get(id.rule) else { return false };
        let end_of_overlap = |(other, _): (ExcursionId, _)| {
            let terms = self.catalog.rules.get(other.rule).filter(|it| it.name == own.name)?.terms_at(id.depot);
            let until = terms.until.into_iter().chain(own.terms_at(id.depot).until).min()?;
            (terms.since < Some(at) && at <= until).then_some(until)
        };
        let Some(until) = self.excursions.of_same_run(id).filter_map(end_of_overlap).max() else { return false };
        self.excursions.repeats.insert((id.depot, id.sensor, id.rule), Repeat { start: id.start, extremes, until });
        true
    }

    /// Returns whether the event is of a run that is still not to be listed under its rule.
    pub(super) fn follow_repeat(&mut self, depot: DepotId, event: ExcursionEvent) -> bool {
        let ExcursionEvent { rule, sensor, at, stage, extremes } = event;
        let key = (depot, sensor, rule);
        while let Some(&repeat) = self.excursions.repeats.get(&key) {
            self.excursions.repeats.remove(&key);
            if at <= repeat.until {
                let extremes = extremes.into_iter().fold(repeat.extremes, Extremes::merge);
                let goes_on = !matches!(stage, Stage::Ended(_) | Stage::Cut(_));
                self.excursions.repeats.extend(goes_on.then_some((key, Repeat { extremes, ..repeat })));
                return true;
            }
            self.list_repeat(ExcursionId { start: repeat.start, depot, sensor, rule }, repeat);
        }
        false
    }

    /// Call after a report's events. It lists the runs that have outlasted an overlap.
    pub(super) fn review_repeats(&mut self, depot: DepotId) {
        let (cursor, entry) = (self.cursor(depot), &self.catalog.depots[depot as usize]);
        if self.excursions.repeats.is_empty() {
            return;
        }
        let is_retired = |id: ExcursionId| entry.sensors[usize::from(id.sensor)].is_retired_by(cursor.fleet);
        self.excursions.take_repeats(depot, |id, it| is_retired(id) && it.until >= cursor.time);
        while let due @ [_, ..] = &self.excursions.take_repeats(depot, |_, it| it.until < cursor.time)[..] {
            due.iter().for_each(|&(id, repeat)| self.list_repeat(id, repeat));
        }
    }

    fn list_repeat(&mut self, id: ExcursionId, repeat: Repeat) {
        let rule = self.catalog.rules.get(id.rule);
        if rule.is_some_and(|rule| rule.terms_at(id.depot).until.is_none_or(|until| until > repeat.until)) {
            self.list_excursion(id, repeat.extremes, repeat.until + 1);
        }
    }
}

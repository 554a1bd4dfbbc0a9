//! Rules that were changed, and sensors that were retired, under a release before 0.4.0, and whose reports a migration has to ask for again.
//!
//! A rule now starts at the roots' cursor, and ends where a depot logs that it has heard. Here the cursors have gone back to a snapshot, and
//! no depot has logged any such thing. So these rules keep the log times that their own release gave them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, ExcursionEvent, RuleId, RuleTerms, Time, Version};

use super::State;
use super::excursions::ExcursionId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimedEnds {
    /// By rule, and then by depot, the last log time at which it was in force.
    rules: BTreeMap<RuleId, Vec<Time>>,
    /// The log time of the report in which a depot first showed each fleet.
    fleets: BTreeMap<(DepotId, Version), Time>,
    /// The log times of the reports at which earlier roots may have cut a depot's runs.
    #[serde(default)]
    cuts: BTreeSet<(DepotId, Time)>,
}

impl TimedEnds {
    pub fn is_past(&self, depot: DepotId, event: &ExcursionEvent) -> bool {
        self.end_of(depot, event.rule).is_some_and(|end| end < event.at)
    }

    fn end_of(&self, depot: DepotId, rule: RuleId) -> Option<Time> {
        self.rules.get(&rule)?.get(depot as usize).copied()
    }

    /// When a depot first showed this fleet, or a later one.
    pub fn shown_at(&self, depot: DepotId, fleet: Version) -> Option<Time> {
        self.fleets.range((depot, fleet)..=(depot, Version::MAX)).next().map(|(_, &time)| time)
    }

    /// The first report that covered this log time, of those at which earlier roots may have cut runs.
    pub fn cut_from(&self, depot: DepotId, time: Time) -> Option<Time> {
        self.cuts.range((depot, time)..=(depot, Time::MAX)).next().map(|it| it.1)
    }
}

impl State {
    /// Takes the word of earlier roots that they cut runs at a cursor.
    pub(super) fn note_fleet_shown(&mut self, depot: DepotId, fleet: Version, time: Time) {
        self.note_cursor_left_out(depot, fleet, time);
        self.timed_ends.cuts.insert((depot, time));
    }

    /// Call for each cursor of a report that is left out. All of those come again as one, which would cut runs only at its own end.
    pub fn note_cursor_left_out(&mut self, depot: DepotId, fleet: Version, time: Time) {
        let is_new = (self.cursor(depot).fleet + 1..=self.catalog.fleet_version).contains(&fleet);
        if is_new && self.timed_ends.shown_at(depot, fleet).is_none() {
            self.timed_ends.fleets.insert((depot, fleet), time);
        }
    }

    /// Call once a report has moved a depot's cursor. A rule that it is still looking back for has ended where it first said so. On a full
    /// disk that is before it can log that it has heard, which is all that its look back will go by.
    pub(super) fn note_ends_in_look_back(&mut self, depot: DepotId) {
        let (cursor, rules) = (self.cursor(depot), &self.catalog.rules);
        if cursor.looking_back.is_none() || self.is_as_release_0_4 {
            return;
        }
        self.timed_ends.rules.retain(|&id, _| rules.get(id).is_some());
        let has_ended = |terms| Cursor { looking_back: None, ..cursor }.is_past_end_of(terms);
        for (id, _) in rules.all().filter(|(_, rule)| has_ended(rule.terms) && !cursor.is_past_end_of(rule.terms)) {
            let ends = self.timed_ends.rules.entry(id).or_default();
            ends.resize(ends.len().max(depot as usize + 1), Time::MAX);
            ends[depot as usize] = ends[depot as usize].min(cursor.time);
        }
    }

    /// Whether a cursor is past the log time at which such a release ended a run's rule. The depot itself says so only once it has heard.
    pub(super) fn is_past_timed_end(&self, id: ExcursionId, terms: RuleTerms, cursor: Cursor) -> bool {
        let has_ended = self.timed_ends.end_of(id.depot, id.rule).is_some_and(|end| end < cursor.time);
        has_ended && terms.born <= cursor.looked_back() && !self.is_as_release_0_5
    }

    /// Call when a command of such a release has made a new version of the catalog, with how far each depot was covered by then.
    pub fn place_rules_by_time(&mut self, covered_to: &[Time]) {
        let (version, by_depot) =
            (self.catalog.version, |at: Time| Vec::from_iter(covered_to.iter().map(|&to| to.max(at))));
        for (id, terms, ended_at) in
            Vec::from_iter(self.catalog.rules.all().map(|(id, it)| (id, it.terms, it.ended_at)))
        {
            if let Some(since) = terms.since.filter(|_| terms.born == version) {
                self.catalog.rules.start(id, by_depot(since));
            }
            if let Some(end) = ended_at.filter(|_| terms.ended == Some(version)) {
                self.timed_ends.rules.insert(id, by_depot(end));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Tuning;
    use tiertrack_query::{Catalog, Extremes, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText, RunEnd, Stage};

    use super::*;
    use crate::{Change, Command};

    fn fleet(sensor: &str) -> Fleet {
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: sensor.into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        }
    }

    fn rule(when: &str) -> RuleText {
        RuleText { when: when.into(), held_for: "5s".into(), ..RuleText::default() }
    }

    fn founded() -> State {
        let catalog =
            Catalog::found(&fleet("s"), &[].into()).unwrap().with_rules(&[("hot".into(), rule("value > 8"))].into());
        let mut state = State::default();
        state.apply(Command::Found {
            catalog: catalog.unwrap().into(),
            tuning: Tuning::default(),
            admin: [0; 32],
            time: 0,
        });
        state
    }

    #[test]
    fn a_run_that_an_earlier_release_cut_with_its_sensor_keeps_its_end() {
        let mut state = founded();
        let change = Change::ApplyFleet(fleet("other").into());
        state.apply(Command::Admin { who: String::new(), time: 60_000, change });
        for (fleet, time) in [(0, 59_500), (1, 60_500), (1, 61_500)] {
            state.note_cursor_left_out(0, fleet, time);
        }

        let before = state.cursor(0);
        state.depots[0].reported.cursor = Cursor { time: 900_000, version: 1, fleet: 1, ..before };
        let (stage, extremes) = (Stage::Confirmed(10_000), Some(Extremes::of(20_000)));
        state.take_excursions(0, before, &[ExcursionEvent { rule: 0, sensor: 0, at: 15_000, stage, extremes }]);
        let listed = state.excursions.get(ExcursionId { start: 10_000, depot: 0, sensor: 0, rule: 0 });
        assert_eq!(listed.unwrap().end, Some(60_500));
    }

    #[test]
    fn a_rule_that_an_earlier_release_changed_keeps_its_start_and_its_end() {
        let mut state = founded();
        let change = Change::PutRule { name: "hot".into(), text: rule("value > 9") };
        state.apply(Command::Admin { who: String::new(), time: 60_000, change });
        state.place_rules_by_time(&[58_000]);

        let new = state.catalog.rules.get(1).unwrap();
        assert_eq!(new.terms_at(0).since, new.terms.since);
        let are_listed = [10_000, 70_000].map(|start| {
            let (at, extremes) = (start + 9000, Some(Extremes::of(20_000)));
            let event =
                ExcursionEvent { rule: 0, sensor: 0, at, stage: Stage::Found { start, end: RunEnd::At(at) }, extremes };
            state.take_excursions(0, state.cursor(0), &[event]);
            state.excursions.get(ExcursionId { start, depot: 0, sensor: 0, rule: 0 }).is_some()
        });
        assert_eq!(are_listed, [true, false]);
    }
}

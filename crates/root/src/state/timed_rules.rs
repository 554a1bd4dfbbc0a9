//! Rules that were changed under a release before 0.4.0, and whose reports a migration has to ask for again.
//!
//! A rule now starts at the roots' cursor, and ends where a depot logs that it has heard. Here the cursors have gone back to a snapshot, and
//! no depot has logged any such thing. So these rules keep the log times that their own release gave them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, ExcursionEvent, RuleId, Time};

use super::State;

/// By rule, and then by depot, the last log time at which it was in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimedEnds(BTreeMap<RuleId, Vec<Time>>);

impl TimedEnds {
    pub fn is_past(&self, depot: DepotId, event: &ExcursionEvent) -> bool {
        self.0.get(&event.rule).and_then(|ends| ends.get(depot as usize)).is_some_and(|&end| end < event.at)
    }
}

impl State {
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
                self.timed_ends.0.insert(id, by_depot(end));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Tuning;
    use tiertrack_query::{Catalog, Extremes, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText, RunEnd, Stage};

    use super::*;
    use crate::{Change, Command, ExcursionId};

    #[test]
    fn a_rule_that_an_earlier_release_changed_keeps_its_start_and_its_end() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let rule = |when: &str| RuleText { when: when.into(), held_for: "5s".into(), ..RuleText::default() };
        let catalog =
            Catalog::found(&fleet, &[].into()).unwrap().with_rules(&[("hot".into(), rule("value > 8"))].into());
        let mut state = State::default();
        state.apply(Command::Found {
            catalog: catalog.unwrap().into(),
            tuning: Tuning::default(),
            admin: [0; 32],
            time: 0,
        });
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

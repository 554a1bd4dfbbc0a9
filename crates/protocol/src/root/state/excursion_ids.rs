//! The ids of excursions as users see them.
//!
//! Every backup has the sensors that the network was founded with, so their ids have the catalog's numbers. Restored roots may give
//! a later sensor another number, so its ids have a digest of its name and its depot's instead. A name's times rise at one depot,
//! and so the start tells apart the sensors that have had it. Ids that release 0.2.0 has given stay as they are.

use std::collections::{HashMap, HashSet};

use tiertrack_query::{Catalog, DepotEntry, DepotId, Sensor, SensorNo};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::State;
use super::excursions::{ExcursionId, ExcursionRecord};

fn digest(depot: &DepotEntry, sensor: &Sensor) -> String {
    format!("{:016x}", xxh3_64_with_seed(sensor.name.as_bytes(), xxh3_64(depot.name.as_bytes())))
}

impl ExcursionRecord {
    pub fn text_of(&self, catalog: &Catalog, id: ExcursionId) -> String {
        let ExcursionId { start, depot, sensor, rule } = id;
        match self.named_sensor(catalog, id) {
            Some((depot, sensor)) => format!("{start}-{}-{rule}", digest(depot, sensor)),
            None => format!("{start}-{depot}-{sensor}-{rule}"),
        }
    }

    /// What these texts stand for. Those need not be listed here, since this root may be behind.
    pub fn ids_of(&self, catalog: &Catalog, texts: &[String]) -> Result<Vec<ExcursionId>, String> {
        let mut by_digest = None;
        let mut parse = |text: &str| match Vec::from_iter(text.splitn(4, '-'))[..] {
            [start, depot, sensor, rule] => {
                let (start, depot) = (start.parse().ok()?, depot.parse().ok()?);
                let id = ExcursionId { start, depot, sensor: sensor.parse().ok()?, rule: rule.parse().ok()? };
                self.named_sensor(catalog, id).is_none().then_some(id)
            }
            [start, digest, rule] => {
                let (start, rule) = (start.parse().ok()?, rule.parse().ok()?);
                let sensors = by_digest.get_or_insert_with(|| self.named_sensors(catalog)).get(digest)?;
                let mut ids = sensors.iter().map(|&(depot, sensor)| ExcursionId { start, depot, sensor, rule });
                ids.clone().find(|&id| self.get(id).is_some()).or(ids.next_back())
            }
            _ => None,
        };
        texts
            .iter()
            .map(|text| parse(text).ok_or_else(|| format!("{text:.60} is not the id of an excursion")))
            .collect()
    }

    fn named_sensor<'a>(&self, catalog: &'a Catalog, id: ExcursionId) -> Option<(&'a DepotEntry, &'a Sensor)> {
        let depot = catalog.depots.get(id.depot as usize)?;
        let (sensor, earlier) = depot.sensors.get(..=usize::from(id.sensor))?.split_last()?;
        // The successor that a restore gives a sensor is as old as that one.
        let is_successor = || earlier.iter().any(|it| it.added == sensor.added && it.name == sensor.name);
        (sensor.added > self.numbered_to || is_successor()).then_some((depot, sensor))
    }

    fn named_sensors<'a>(&self, catalog: &'a Catalog) -> HashMap<String, Vec<(DepotId, SensorNo)>> {
        let mut all = HashMap::<_, Vec<_>>::new();
        for (depot, id) in catalog.depots.iter().zip(0..) {
            let mut seen = HashSet::new();
            let is_named =
                |(it, _): &(&'a Sensor, _)| it.added > self.numbered_to || !seen.insert((it.added, &it.name));
            for (sensor, no) in depot.sensors.iter().zip(0..=SensorNo::MAX).filter(is_named) {
                all.entry(digest(depot, sensor)).or_default().push((id, no));
            }
        }
        all
    }
}

impl State {
    /// Call when the state is as release 0.2.0 left it.
    pub(super) fn keep_excursion_ids(&mut self) {
        if self.excursions.numbered_to != self.catalog.version {
            self.excursions.numbered_to = self.catalog.version;
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Claim, Claims, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

    use super::*;
    use crate::Tuning;
    use crate::root::{Change, Command};

    fn fleet(names: &[&str]) -> Fleet {
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: names
                .iter()
                .map(|&it| FleetSensor { name: it.into(), depot: "d".into(), labels: vec![] })
                .collect(),
            ..Fleet::default()
        }
    }

    fn apply(names: &[&str]) -> Command {
        Command::Admin { who: String::new(), time: 0, change: Change::ApplyFleet(fleet(names).into()) }
    }

    fn state_after(commands: impl IntoIterator<Item = Command>) -> State {
        let (mut state, catalog) =
            (State::default(), Catalog::found(&fleet(&["a"]), &Default::default()).unwrap().into());
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 0 });
        commands.into_iter().for_each(|command| drop(state.apply(command)));
        state
    }

    /// Of an excursion of this sensor, under the first rule or the one of this name.
    fn text(state: &State, sensor: &str, rule: &str) -> String {
        let sensor = state.catalog.depots[0].sensors.iter().rposition(|it| it.name == sensor).unwrap() as SensorNo;
        let rule = state.catalog.rules.in_force().find(|it| it.1.name == rule).map_or(0, |it| it.0);
        let id = ExcursionId { start: 5, depot: 0, sensor, rule };
        let text = state.excursions.text_of(&state.catalog, id);
        assert_eq!(state.excursions.ids_of(&state.catalog, std::slice::from_ref(&text)), Ok(vec![id]));
        text
    }

    #[test]
    fn an_excursion_of_a_sensor_that_is_added_again_after_a_restore_keeps_its_id() {
        let last = ["a", "butter", "vaccines"];
        let (before, after) = (state_after([apply(&["a", "vaccines"]), apply(&last)]), state_after([apply(&last)]));
        assert_eq!(last.map(|name| text(&before, name, "")), last.map(|name| text(&after, name, "")));
        assert_ne!(text(&after, "butter", ""), text(&after, "vaccines", ""));
        assert!(after.excursions.ids_of(&after.catalog, &["5-0-1-0".into()]).is_err());
    }

    #[test]
    fn a_first_sensor_that_was_retired_and_brought_back_since_the_backup_keeps_its_ids() {
        let (before, mut after) = (state_after([apply(&["b"]), apply(&["a"])]), state_after([]));
        let claims = &[Claim::Ended { sensor: 0, ended: 1 }];
        assert!(after.catalog.reclaim(&[Claims { depot: 0, covered_to: 0, version: 0, claims }]));
        assert_eq!(text(&before, "a", ""), text(&after, "a", ""));
    }

    #[test]
    fn the_ids_that_the_last_release_gave_stay_as_they_are() {
        let state = state_after([Command::Older(apply(&["a", "b"]).into()), apply(&["a", "b", "c"])]);
        assert_eq!(["a", "b", "c"].map(|name| text(&state, name, "")), ["5-0-0-0", "5-0-1-0", "5-6deeec252f68f0f0-0"]);
    }

    #[test]
    #[should_panic(expected = "its id has changed")]
    fn known_issue_an_excursion_under_a_rule_that_is_put_again_after_a_restore_can_have_another_id() {
        let [before, after] = [["warm", "hot"], ["hot", "warm"]].map(|names| {
            let put = |name: &str| Change::PutRule {
                name: name.into(),
                text: RuleText { when: "value > 8".into(), held_for: "5s".into(), unit: None },
            };
            state_after(names.map(|name| Command::Admin { who: String::new(), time: 0, change: put(name) }))
        });
        assert_eq!(text(&before, "a", "hot"), text(&after, "a", "hot"), "its id has changed");
    }
}

//! The ids of excursions as users see them.
//!
//! The sensors that the network was founded with have the catalog's numbers in their ids, as do those that a migration says have had.
//! A later one has a digest of its name and its depot's instead, which holds even if the catalog's history is lost. A name's times rise
//! at one depot, and so the start tells apart the sensors that have had it.
//!
//! So it is with rules. A name that the network was founded with keeps that rule's number through every change, and another name
//! is a digest. A run that outlasts a change of its rule is listed again under the same name, and that id ends with an ordinal.

use std::collections::{BTreeMap, HashMap, HashSet};

use tiertrack_query::{Catalog, DepotEntry, DepotId, ExcursionRule, RuleId, Sensor, SensorNo};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::State;
use super::excursions::{ExcursionId, ExcursionRecord};

fn digest(depot: &DepotEntry, sensor: &Sensor) -> String {
    format!("{:016x}", xxh3_64_with_seed(sensor.name.as_bytes(), xxh3_64(depot.name.as_bytes())))
}

impl ExcursionRecord {
    pub fn text_of(&self, catalog: &Catalog, id: ExcursionId) -> String {
        let (ExcursionId { start, depot, sensor, .. }, rule) = (id, self.last_part(id));
        match self.named_sensor(catalog, id) {
            Some((depot, sensor)) => format!("{start}-{}-{rule}", digest(depot, sensor)),
            None => format!("{start}-{depot}-{sensor}-{rule}"),
        }
    }

    /// What these texts stand for. One that is not listed here has its place in the order of ids, under a rule that does not exist.
    pub fn ids_of(&self, catalog: &Catalog, texts: &[String]) -> Result<Vec<ExcursionId>, String> {
        let (mut by_digest, rule) = (None, RuleId::MAX);
        let listed = |id, part: &str| self.of_same_run(id).map(|it| it.0).find(|&id| self.last_part(id) == part);
        let mut parse = |text: &str| match Vec::from_iter(text.splitn(4, '-'))[..] {
            [start, depot, sensor, part] => {
                let (start, depot) = (start.parse().ok()?, depot.parse().ok()?);
                let id = ExcursionId { start, depot, sensor: sensor.parse().ok()?, rule };
                self.named_sensor(catalog, id).is_none().then(|| listed(id, part).unwrap_or(id))
            }
            [start, digest, part] => {
                let start = start.parse().ok()?;
                let sensors = by_digest.get_or_insert_with(|| self.named_sensors(catalog)).get(digest)?;
                let mut ids = sensors.iter().map(|&(depot, sensor)| ExcursionId { start, depot, sensor, rule });
                ids.clone().find_map(|id| listed(id, part)).or(ids.next_back())
            }
            _ => None,
        };
        texts
            .iter()
            .map(|text| parse(text).ok_or_else(|| format!("{text:.60} is not the id of an excursion")))
            .collect()
    }

    /// What is to stand for a rule, unless that is its own number.
    pub(super) fn stem_for(&self, rule: &ExcursionRule) -> Option<String> {
        let digest = || format!("r{:08x}", xxh3_64(rule.name.as_bytes()) as u32);
        (rule.terms.born > self.numbered_to)
            .then(|| self.rule_numbers.get(&rule.name).map_or_else(digest, u32::to_string))
    }

    /// For an excursion that is about to be listed.
    pub(super) fn next_ordinal(&self, id: ExcursionId) -> u32 {
        let earlier = self.of_same_run(id).filter(|(other, _)| self.stem(other.rule) == self.stem(id.rule));
        earlier.map(|(_, it)| it.ordinal + 1).max().unwrap_or(0)
    }

    fn stem(&self, rule: RuleId) -> String {
        self.rules.get(&rule).and_then(|it| it.stem.clone()).unwrap_or_else(|| rule.to_string())
    }

    fn last_part(&self, id: ExcursionId) -> String {
        match self.get(id).map_or(0, |it| it.ordinal) {
            0 => self.stem(id.rule),
            ordinal => format!("{}.{ordinal}", self.stem(id.rule)),
        }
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
    /// Makes ids have the catalog's numbers for every sensor and rule so far, as the ids that release 0.2.0 gave do.
    pub fn keep_excursion_ids(&mut self) {
        if self.excursions.numbered_to != self.catalog.version {
            self.excursions.numbered_to = self.catalog.version;
        }
        self.keep_rule_numbers();
    }

    /// Call at the founding too.
    pub(super) fn keep_rule_numbers(&mut self) {
        let numbers = BTreeMap::from_iter(self.catalog.rules.in_force().map(|(id, rule)| (rule.name.clone(), id)));
        if *self.excursions.rule_numbers != numbers {
            self.excursions.rule_numbers = numbers.into();
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Extremes, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

    use super::*;
    use crate::{Change, Command};
    use tiertrack_protocol::Tuning;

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

    fn rule(held_for: &str) -> RuleText {
        RuleText { when: "value > 8".into(), held_for: held_for.into(), unit: None }
    }

    fn put(name: &str, held_for: &str) -> Command {
        let change = Change::PutRule { name: name.into(), text: rule(held_for) };
        Command::Admin { who: String::new(), time: 0, change }
    }

    fn state_after(commands: impl IntoIterator<Item = Command>) -> State {
        let (catalog, rules) = (Catalog::found(&fleet(&["a"]), &Default::default()), [("first".into(), rule("5s"))]);
        let (mut state, catalog) = (State::default(), catalog.unwrap().with_rules(&rules.into()).unwrap().into());
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 0 });
        commands.into_iter().for_each(|command| drop(state.apply(command)));
        state
    }

    /// Lists an excursion of this sensor, under the first rule or the one of this name.
    fn text(state: &mut State, sensor: &str, rule: &str) -> String {
        let sensor = state.catalog.depots[0].sensors.iter().rposition(|it| it.name == sensor).unwrap() as SensorNo;
        let rule = state.catalog.rules.in_force().find(|it| it.1.name == rule).map_or(0, |it| it.0);
        let id = ExcursionId { start: 5, depot: 0, sensor, rule };
        state.list_excursion(id, Extremes::of(9));
        let text = state.excursions.text_of(&state.catalog, id);
        assert_eq!(state.excursions.ids_of(&state.catalog, std::slice::from_ref(&text)), Ok(vec![id]));
        text
    }

    #[test]
    fn an_excursion_of_a_sensor_that_is_added_again_after_a_restore_keeps_its_id() {
        let last = ["a", "butter", "vaccines"];
        let (mut before, mut after) =
            (state_after([apply(&["a", "vaccines"]), apply(&last)]), state_after([apply(&last)]));
        assert_eq!(last.map(|name| text(&mut before, name, "")), last.map(|name| text(&mut after, name, "")));
        assert_ne!(text(&mut after, "butter", ""), text(&mut after, "vaccines", ""));
        assert!(after.excursions.ids_of(&after.catalog, &["5-0-1-0".into()]).is_err());
    }

    #[test]
    fn the_ids_that_the_last_release_gave_stay_as_they_are() {
        let mut state = state_after([apply(&["a", "b"])]);
        state.keep_excursion_ids();
        state.apply(apply(&["a", "b", "c"]));
        assert_eq!(
            ["a", "b", "c"].map(|name| text(&mut state, name, "")),
            ["5-0-0-0", "5-0-1-0", "5-6deeec252f68f0f0-0"]
        );
    }

    #[test]
    fn an_excursion_under_a_rule_that_is_put_again_after_a_restore_keeps_its_id() {
        let mut before = state_after([put("warm", "5s"), put("hot", "5s"), put("hot", "6s"), put("first", "6s")]);
        let mut after = state_after([put("hot", "6s"), put("warm", "5s")]);
        let [before, after] =
            [&mut before, &mut after].map(|it| ["first", "warm", "hot"].map(|name| text(it, "a", name)));
        assert_eq!(before, after, "its id has changed");
        assert_eq!(HashSet::from(before).len(), 3);
    }

    #[test]
    fn a_run_has_another_id_under_each_change_of_its_rule_and_those_of_the_last_release_stay() {
        let mut state = state_after([put("old", "5s")]);
        state.keep_excursion_ids();
        for (name, stem) in [("first", Some("0")), ("old", Some("1")), ("new", None)] {
            let texts = ["5s", "6s", "5s"].map(|held_for| {
                state.apply(put(name, held_for));
                text(&mut state, "a", name)
            });
            let stem = stem.unwrap_or(&texts[0][6..]);
            assert_eq!(texts, ["", ".1", ".2"].map(|ordinal| format!("5-0-0-{stem}{ordinal}")));
        }
    }
}

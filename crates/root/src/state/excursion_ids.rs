//! The ids of excursions as users see them.
//!
//! An id has the start, the sensor and the rule, as the catalog's [`tiertrack_query::IdScheme`] writes them. A run that outlasts a change of
//! its rule is listed again under the same name, and that id ends with an ordinal.

use std::collections::{HashMap, HashSet};

use tiertrack_query::{Catalog, DepotId, RuleCaption, RuleId, Sensor, SensorNo, sensor_digest, sensor_in_ids};

use super::State;
use super::excursions::{ExcursionId, ExcursionRecord};

fn middle_part(catalog: &Catalog, id: ExcursionId) -> String {
    let (name, sensors) = catalog.depots.get(id.depot as usize).map_or(("", &[][..]), |it| (&it.name, &it.sensors));
    sensor_in_ids((id.depot, name), sensors, id.sensor, catalog.rules.ids.numbered_to)
}

impl ExcursionRecord {
    pub fn text_of(&self, catalog: &Catalog, id: ExcursionId) -> String {
        format!("{}-{}-{}", id.start, middle_part(catalog, id), self.last_part(id))
    }

    /// What these texts stand for. One that is not listed here has its place in the order of ids, under a rule that does not exist.
    pub fn ids_of(&self, catalog: &Catalog, texts: &[String]) -> Result<Vec<ExcursionId>, String> {
        let (mut by_digest, rule) = (None, RuleId::MAX);
        let listed = |id, part: &str| self.of_same_run(id).map(|it| it.0).find(|&id| self.last_part(id) == part);
        let mut parse = |text: &str| match Vec::from_iter(text.splitn(4, '-'))[..] {
            [start, depot, sensor, part] => {
                let (start, depot) = (start.parse().ok()?, depot.parse().ok()?);
                let id = ExcursionId { start, depot, sensor: sensor.parse().ok()?, rule };
                middle_part(catalog, id).contains('-').then(|| listed(id, part).unwrap_or(id))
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

    /// For an excursion that is about to be listed.
    pub(super) fn next_ordinal(&self, id: ExcursionId) -> u32 {
        let earlier =
            self.of_same_run(id).filter(|(other, _)| self.rule_part(other.rule, 0) == self.rule_part(id.rule, 0));
        earlier.map(|(_, it)| it.ordinal + 1).max().unwrap_or(0)
    }

    fn rule_part(&self, rule: RuleId, ordinal: u32) -> String {
        self.rules.get(&rule).unwrap_or(&RuleCaption::default()).in_ids(rule, ordinal)
    }

    fn last_part(&self, id: ExcursionId) -> String {
        self.rule_part(id.rule, self.get(id).map_or(0, |it| it.ordinal))
    }

    fn named_sensors<'a>(&self, catalog: &'a Catalog) -> HashMap<String, Vec<(DepotId, SensorNo)>> {
        let mut all = HashMap::<_, Vec<_>>::new();
        for (depot, id) in catalog.depots.iter().zip(0..) {
            let mut seen = HashSet::new();
            let is_named = |(it, _): &(&'a Sensor, _)| {
                it.added > catalog.rules.ids.numbered_to || !seen.insert((it.added, &it.name))
            };
            for (sensor, no) in depot.sensors.iter().zip(0..=SensorNo::MAX).filter(is_named) {
                all.entry(sensor_digest(&depot.name, &sensor.name)).or_default().push((id, no));
            }
        }
        all
    }
}

impl State {
    /// Makes ids have the catalog's numbers for every sensor and rule so far, as the ids that release 0.2.0 gave do.
    pub fn keep_excursion_ids(&mut self) {
        let ids = self.catalog.numbered_to(self.catalog.version);
        if self.catalog.rules.ids != ids {
            self.catalog.rules.ids = ids;
            // Layouts have the scheme too.
            *self = std::mem::take(self).rederived();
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
        RuleText { when: "value > 8".into(), held_for: held_for.into(), ..RuleText::default() }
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

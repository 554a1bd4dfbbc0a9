//! A fleet, and what makes one usable.

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tiertrack_mapping::{Definition, Problem};
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::spelling::{difference, likeness};
use crate::{Profile, SensorNo, StaleAfter};

/// The most sensors that a depot can ever have had.
pub(crate) const MAX_SENSORS: usize = SensorNo::MAX as usize;
/// About three times the national fleet, which is what a root of 16 GB can hold. Both count what has been retired.
pub const MAX_FLEET_SENSORS: usize = 20_000_000;
pub const MAX_FLEET_DEPOTS: usize = 100_000;
/// The longest name of a node, sensor or query, in bytes. A node's name is also a folder's.
pub const MAX_NAME: usize = 200;
/// One mistake can spoil every row of a file, so only this many problems are listed.
const MAX_PROBLEMS: usize = 50;

/// `depots.csv`, `sensors.csv` and the optional `hubs.csv` (`hub,address`) and `mappings.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Fleet {
    pub hubs: Vec<FleetHub>,
    /// The columns after `depot` and `hub`. `stale_after` is among them, but is not a label.
    pub depot_labels: Vec<String>,
    pub depots: Vec<FleetDepot>,
    /// The columns after `sensor` and `depot`. `period`, `uploads_every`, `valid_min`, `valid_max` and `sent_by` are among them, but are not labels.
    pub sensor_labels: Vec<String>,
    /// Those of the six that are labels all the same. The roots add any that the running fleet has as a label.
    #[serde(default)]
    pub always_labels: Vec<String>,
    pub sensors: Vec<FleetSensor>,
    /// The text of `mappings.toml`.
    #[serde(default)]
    pub mappings: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FleetHub {
    pub name: String,
    /// Where depots that were not started with this hub's address can dial it.
    pub address: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FleetDepot {
    pub name: String,
    pub hub: String,
    pub labels: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FleetSensor {
    pub name: String,
    pub depot: String,
    pub labels: Vec<String>,
}

/// Everything that is wrong with some input. Each line names the place and the fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}", .0.join("\n"))]
pub struct Problems(pub Vec<String>);

impl Problems {
    /// Fails if there are any.
    pub(crate) fn check(problems: impl IntoIterator<Item = String>) -> Result<(), Problems> {
        let mut problems = problems.into_iter();
        let mut listed: Vec<_> = problems.by_ref().take(MAX_PROBLEMS).collect();
        let more = problems.count();
        listed.extend((more > 0).then(|| format!("and {more} more")));
        if listed.is_empty() { Ok(()) } else { Err(Problems(listed)) }
    }
}

/// Where in a fleet something is wrong. Rows count from zero.
#[derive(Clone, Copy)]
pub(crate) enum Place {
    Hub(usize),
    DepotHeader,
    Depot(usize),
    SensorHeader,
    Sensor(usize),
    /// A line of `mappings.toml`, counting from one.
    Mappings(usize),
}

impl Fleet {
    pub fn mapping_definitions(&self) -> Result<Vec<Definition>, Problems> {
        self.parse_mappings().map_err(|problems| Problems(problems.into_iter().map(|it| it.message).collect()))
    }

    fn parse_mappings(&self) -> Result<Vec<Definition>, Vec<Problem>> {
        let depots: HashSet<_> = self.depots.iter().map(|depot| depot.name.as_str()).collect();
        tiertrack_mapping::parse_file(&self.mappings, &|name| depots.contains(name))
    }

    /// The hashes that several sensors' names have. A set of 7 million names would miss the cache at each, for seconds.
    fn repeated_hashes(&self) -> HashSet<u64> {
        let mut hashes = Vec::from_iter(self.sensors.iter().map(|it| xxh3_64(it.name.as_bytes())));
        hashes.par_sort_unstable();
        hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
    }

    /// Everything that is wrong with it. A fleet may come through the API, so this assumes nothing.
    pub(crate) fn flaws(&self) -> Vec<(Place, String)> {
        if let Err(flaw) = check_size(self.depots.len(), self.sensors.len()) {
            let place = if self.depots.len() > MAX_FLEET_DEPOTS { Place::DepotHeader } else { Place::SensorHeader };
            return vec![(place, flaw)];
        }
        let (mut flaws, mut profiles) = (Vec::new(), HashMap::new());
        let mut note = |place, outcome: Result<(), String>| flaws.extend(outcome.err().map(|flaw| (place, flaw)));

        let mut columns: HashSet<_> =
            ["sensor", "depot", "value", "previous", "elapsed"].into_iter().map(String::from).collect();
        for (place, labels) in [(Place::DepotHeader, &self.depot_labels), (Place::SensorHeader, &self.sensor_labels)] {
            for label in labels {
                let is_new = columns.insert(label.to_ascii_lowercase());
                note(place, require(!label.is_empty(), || "a column has no name; name it or drop it".into()));
                note(place, require(is_new, || format!("label `{label}` clashes with another column; rename it")));
            }
        }

        let mut hubs = HashSet::new();
        for (row, FleetHub { name, .. }) in self.hubs.iter().enumerate() {
            note(Place::Hub(row), check_node_name("hub", name).and(listed_once("hub", name, hubs.insert(name))));
        }

        let mut sizes = HashMap::new();
        for (row, FleetDepot { name, hub, labels }) in self.depots.iter().enumerate() {
            let checks = [
                check_node_name("depot", name).and(listed_once("depot", name, sizes.insert(name, 0).is_none())),
                require(!hubs.contains(name), || format!("`{name}` is both a depot and a hub; rename one of them")),
                require(hubs.contains(hub), || format!("depot `{name}` has no such hub as `{hub}`; list that hub")),
                has_labels(name, labels, &self.depot_labels),
                StaleAfter::read(self, labels).map(drop).map_err(|why| format!("depot `{name}`: {why}")),
            ];
            note(Place::Depot(row), checks.into_iter().collect());
        }
        note(Place::DepotHeader, require(!sizes.is_empty(), || "there are no depots; list at least one".into()));

        let (repeated, mut sensors, mut alike) = (self.repeated_hashes(), HashSet::new(), None);
        for (row, FleetSensor { name, depot, labels }) in self.sensors.iter().enumerate() {
            let size = sizes.get_mut(depot).map(|size| {
                *size += 1;
                *size
            });
            let is_new = repeated.is_empty() || !repeated.contains(&xxh3_64(name.as_bytes())) || sensors.insert(name);
            let checks = [
                check_name("sensor", name).and(listed_once("sensor", name, is_new)),
                require(size.is_some() || !depot.is_empty(), || {
                    format!(
                        "sensor `{name}` has no depot; merged cells are saved only in their first row, so fill in each"
                    )
                }),
                require(size.is_some(), || {
                    let alike: &HashMap<_, _> = alike
                        .get_or_insert_with(|| self.depots.iter().map(|it| (likeness(&it.name), &it.name)).collect());
                    let advice = alike.get(&*likeness(depot)).map_or("list that depot".into(), |meant| {
                        format!("it differs from `{meant}` only in {}", difference(depot, meant))
                    });
                    format!("sensor `{name}` is in no such depot as `{depot}`; {advice}")
                }),
                require(size != Some(MAX_SENSORS + 1), || too_many_sensors(depot)),
                has_labels(name, labels, &self.sensor_labels),
                profiles
                    .entry(labels)
                    .or_insert_with(|| Profile::read(self, labels).map(drop))
                    .clone()
                    .map_err(|why| format!("sensor `{name}`: {why}")),
            ];
            note(Place::Sensor(row), checks.into_iter().collect());
        }
        let problems = self.parse_mappings().err().into_iter().flatten();
        flaws.extend(problems.map(|Problem { line, message }| (Place::Mappings(line), message)));
        flaws
    }
}

pub(crate) fn check_size(depots: usize, sensors: usize) -> Result<(), String> {
    require(depots <= MAX_FLEET_DEPOTS && sensors <= MAX_FLEET_SENSORS, || {
        format!(
            "a network takes up to {MAX_FLEET_DEPOTS} depots and {MAX_FLEET_SENSORS} sensors, counting retired ones and each \
             relabel; split the fleet between two"
        )
    })
}

pub(crate) fn too_many_sensors(depot: &str) -> String {
    format!("depot `{depot}` has over {MAX_SENSORS} sensors, counting retired ones and each relabel; split it in two")
}

fn require(holds: bool, flaw: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(flaw()) }
}

fn listed_once(what: &str, name: &str, is_new: bool) -> Result<(), String> {
    require(is_new, || format!("{what} `{name}` is listed twice; rename or drop one"))
}

fn has_labels(name: &str, labels: &[String], header: &[String]) -> Result<(), String> {
    require(labels.len() == header.len(), || format!("`{name}` has {} labels; give it {}", labels.len(), header.len()))
}

pub(crate) fn check_name(what: &str, name: &str) -> Result<(), String> {
    let usable = (1..=MAX_NAME).contains(&name.len()) && !name.contains(char::is_control);
    require(usable, || format!("{name:?} cannot name a {what}; use 1 to {MAX_NAME} bytes and no control characters"))
}

/// A node's name is also a folder's, and stands before `=` on command lines.
fn check_node_name(what: &str, name: &str) -> Result<(), String> {
    check_name(what, name)?;
    let usable = !name.contains(['/', '\\', '=']) && !name.starts_with(['.', '-']);
    require(usable, || format!("{name:?} cannot name a {what}; leave out / \\ = and any leading . or -"))
}

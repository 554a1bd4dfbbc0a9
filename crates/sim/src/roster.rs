//! The simulated fleet. Nodes and sensors are numbered in order of joining, and a number is never reused.
//!
//! A sensor that is relabelled or moved is retired, and joins again under its old name. Its *device* is what sends readings
//! under that name, and has the first number that the name had at that depot.

use std::fmt;
use std::str::FromStr;

use tiertrack_protocol::Route;
use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, Profile, StaleAfter, Time, Version};

pub const REGIONS: [&str; 3] = ["north", "south", ""];
/// Each sensor's own limit. One is no number.
pub const LIMITS: [&str; 4] = ["2", "-1", "", "5"];
pub const KINDS: [&str; 3] = ["temperature", "door", "pallets"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Node {
    Root(usize),
    Hub(usize),
    Depot(usize),
    /// A second machine with that depot's key.
    Copy(usize),
}

impl Node {
    /// The name in its certificate.
    pub fn name(self) -> String {
        if let Node::Copy(depot) = self { Node::Depot(depot) } else { self }.to_string()
    }

    /// The depot that it is, or is a copy of.
    pub fn depot(self) -> Option<usize> {
        if let Node::Depot(depot) | Node::Copy(depot) = self { Some(depot) } else { None }
    }

    pub fn route(self) -> Route {
        Route { name: self.to_string(), address: self.to_string() }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Root(number) => write!(f, "r{number}"),
            Node::Hub(number) => write!(f, "h{number}"),
            Node::Depot(number) => write!(f, "d{number}"),
            Node::Copy(number) => write!(f, "c{number}"),
        }
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(name: &str) -> Result<Node, String> {
        match name.split_at_checked(1).map(|(role, number)| (role, number.parse())) {
            Some(("r", Ok(number))) => Ok(Node::Root(number)),
            Some(("h", Ok(number))) => Ok(Node::Hub(number)),
            Some(("d", Ok(number))) => Ok(Node::Depot(number)),
            _ => Err(format!("`{name}` is not a node such as r0, h1 or d2")),
        }
    }
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Labels {
    #[serde(deserialize_with = "crate::kept::word")]
    pub region: crate::kept::Word,
    #[serde(deserialize_with = "crate::kept::word")]
    pub kind: crate::kept::Word,
    #[serde(deserialize_with = "crate::kept::word")]
    pub limit: crate::kept::Word,
    pub depot: String,
    pub sensor: String,
}

/// Stands for a sensor's name: where it first joined the fleet.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct SensorId {
    pub depot: usize,
    pub number: usize,
}

impl fmt::Debug for SensorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "s{}-{}", self.depot, self.number)
    }
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Sensor {
    pub id: SensorId,
    pub name: String,
    pub labels: Labels,
    pub retired: bool,
    /// The versions of the fleet that added and retired it, and that gave it each profile. `None` until the root has made them.
    pub added: Option<Version>,
    pub retired_in: Option<Version>,
    pub profiles: Vec<(Option<Version>, Profile)>,
    /// Of the move that ended its stay.
    pub moved_at: Option<Time>,
    /// The roots' time when they were asked to retire it.
    #[serde(skip)]
    pub retired_at: Option<Time>,
}

impl Sensor {
    pub fn is_working_in(&self, fleet: Version) -> bool {
        self.added <= Some(fleet) && self.retired_in.is_none_or(|retired| fleet < retired)
    }

    pub fn profile_in(&self, fleet: Version) -> Profile {
        self.profiles.iter().rfind(|it| it.0 <= Some(fleet)).map_or(Profile::default(), |it| it.1)
    }
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Depot {
    pub home: usize,
    #[serde(deserialize_with = "crate::kept::word")]
    pub region: crate::kept::Word,
    pub stale_after: StaleAfter,
    pub sensors: Vec<Sensor>,
    pub retired: bool,
}

impl Depot {
    /// The sensor that has this name in a version of the fleet.
    pub fn named(&self, name: &str, fleet: Version) -> Option<usize> {
        self.sensors.iter().position(|it| it.name == name && it.is_working_in(fleet))
    }

    pub fn device(&self, name: &str) -> Option<usize> {
        self.sensors.iter().position(|it| it.name == name)
    }

    /// The first number that a sensor had in its stay. A relabel retires a number, and gives its name another in the same version.
    pub fn first_of_stay(&self, sensor: usize) -> usize {
        self.before_relabel(sensor).map_or(sensor, |earlier| self.first_of_stay(earlier))
    }

    pub fn before_relabel(&self, sensor: usize) -> Option<usize> {
        let own = &self.sensors[sensor];
        self.sensors[..sensor].iter().rposition(|it| it.id == own.id && it.retired_in == own.added)
    }

    /// "A reading has the labels that its sensor had at the reading's own time." This is the number that had them, of those up to
    /// `sensor` that no move has parted from it.
    pub fn number_at(&self, sensor: usize, time: Time) -> usize {
        let own = &self.sensors[sensor];
        let earlier = self.sensors[..sensor].iter().rposition(|it| it.id == own.id);
        let had_them =
            |&no: &usize| self.sensors[no].moved_at == own.moved_at && Some(time) <= self.sensors[no].retired_at;
        earlier.filter(had_them).map_or(sensor, |earlier| self.number_at(earlier, time))
    }

    /// Whether a source under this version of the fleet means this sensor by its name.
    pub fn shows(&self, sensor: usize, fleet: Version) -> bool {
        let own = &self.sensors[sensor];
        self.named(&own.name, fleet).map_or(own.retired_in.is_none(), |named| named == sensor)
    }
}

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Roster {
    /// By hub, whether it is still in the fleet.
    pub hubs: Vec<bool>,
    pub depots: Vec<Depot>,
    pub has_spare_column: bool,
}

impl Roster {
    pub fn working_hubs(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.hubs.len()).filter(|&hub| self.hubs[hub])
    }

    pub fn working_depots(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.depots.len()).filter(|&depot| !self.depots[depot].retired)
    }

    /// Each depot that a name has been at, with its device there.
    pub fn places_of(&self, id: SensorId) -> impl Iterator<Item = (usize, usize)> {
        let device = move |(no, depot): (usize, &Depot)| Some((no, depot.sensors.iter().position(|it| it.id == id)?));
        self.depots.iter().enumerate().filter_map(device)
    }

    /// The sensor that was last given a name.
    pub fn newest_of(&self, id: SensorId) -> Option<&Sensor> {
        self.depots.iter().flat_map(|depot| &depot.sensors).filter(|it| it.id == id).max_by_key(|it| it.added)
    }

    pub fn add_depot(&mut self, home: usize, sensors: usize) {
        let (number, region) = (self.depots.len(), REGIONS[(home + self.depots.len() / 4) % REGIONS.len()]);
        self.depots.push(Depot { home, region, stale_after: StaleAfter::DEFAULT, sensors: Vec::new(), retired: false });
        (0..sensors).for_each(|_| self.add_sensor(number));
    }

    pub fn add_sensor(&mut self, depot: usize) {
        let Depot { region, sensors, .. } = &mut self.depots[depot];
        let kind = KINDS[(depot + sensors.len()) % KINDS.len()];
        let (name, limit) = (format!("s{depot}-{}", sensors.len()), LIMITS[(depot + sensors.len()) % LIMITS.len()]);
        let labels = Labels { region, kind, limit, depot: Node::Depot(depot).to_string(), sensor: name.clone() };
        let (id, (added, retired_in, profiles, moved_at, retired_at)) =
            (SensorId { depot, number: sensors.len() }, Default::default());
        sensors.push(Sensor { id, name, labels, retired: false, added, retired_in, profiles, moved_at, retired_at });
    }

    /// Notes that the root has made this the fleet.
    pub fn commit(&mut self, version: Version) {
        for depot in &mut self.depots {
            for sensor in &mut depot.sensors {
                sensor.added.get_or_insert(version);
                sensor.retired_in = sensor.retired_in.or((sensor.retired || depot.retired).then_some(version));
                sensor.profiles.iter_mut().for_each(|profile| profile.0 = profile.0.or(Some(version)));
            }
        }
    }

    /// Notes when the last change was asked for.
    pub fn date_retirements(&mut self, time: Time) {
        let retired = self.depots.iter_mut().flat_map(|it| &mut it.sensors).filter(|it| it.retired_in.is_some());
        retired.for_each(|it| it.retired_at = it.retired_at.or(Some(time)));
    }

    /// Ends the stays of the sensors that a version has put at other depots. Returns whether there are any.
    pub fn note_moves(&mut self, version: Version, moved_at: Option<Time>) -> bool {
        let all =
            || self.depots.iter().enumerate().flat_map(|(no, depot)| depot.sensors.iter().map(move |it| (no, it)));
        let has_moved = |&(to, new): &(usize, &Sensor)| {
            let earlier = all().filter(|it| it.1.id == new.id && it.1.added < new.added);
            new.added == Some(version) && earlier.max_by_key(|it| it.1.added).is_some_and(|it| it.0 != to)
        };
        let moved = Vec::from_iter(all().filter(has_moved).map(|it| it.1.id));
        for sensor in self.depots.iter_mut().flat_map(|depot| &mut depot.sensors) {
            if moved.contains(&sensor.id) && sensor.added < Some(version) {
                sensor.moved_at = sensor.moved_at.or(moved_at);
            }
        }
        !moved.is_empty()
    }

    pub fn fleet(&self) -> Fleet {
        let hub = |hub| FleetHub { name: Node::Hub(hub).to_string(), address: Some(Node::Hub(hub).to_string()) };
        let depot_columns = &["region", "stale_after"][..1 + usize::from(self.most_leeway() > 0)];
        let depot = |number: usize| FleetDepot {
            name: Node::Depot(number).to_string(),
            hub: Node::Hub(self.depots[number].home).to_string(),
            labels: Vec::from_iter(
                [self.depots[number].region.to_owned(), format!("{}ms", self.depots[number].stale_after.as_millis())]
                    .into_iter()
                    .take(depot_columns.len()),
            ),
        };
        let sensors = self.working_depots().flat_map(|depot| &self.depots[depot].sensors).filter(|s| !s.retired);
        let columns = ["spare", "kind", "max_c", "period", "uploads_every", "valid_min", "valid_max"]
            .into_iter()
            .skip((!self.has_spare_column).into());
        let sensor = |sensor: &Sensor| {
            let Profile { period, uploads_every, valid_min, valid_max } = sensor.profile_in(Version::MAX);
            let [min, max] = [valid_min, valid_max].map(|limit| limit.map(|it| (it as f64 / 1000.0).to_string()));
            let fields = [
                Some(sensor.name.clone()),
                Some(sensor.labels.kind.to_owned()),
                Some(sensor.labels.limit.to_owned()),
                period.map(|it| format!("{it}ms")),
                uploads_every.map(|it| format!("{it}ms")),
                min,
                max,
            ];
            let labels =
                fields.into_iter().skip((!self.has_spare_column).into()).map(Option::unwrap_or_default).collect();
            FleetSensor { name: sensor.name.clone(), depot: sensor.labels.depot.clone(), labels }
        };
        Fleet {
            hubs: self.working_hubs().map(hub).collect(),
            depot_labels: depot_columns.iter().map(|&name| name.into()).collect(),
            depots: self.working_depots().map(depot).collect(),
            sensor_labels: columns.map(String::from).collect(),
            sensors: sensors.map(sensor).collect(),
            ..Fleet::default()
        }
    }
}

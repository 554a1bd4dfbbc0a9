//! The simulated fleet. Nodes and sensors are numbered in order of joining, and a number is never reused.
//!
//! A sensor that is relabelled or moved is retired, and joins again under its old name. Its *device* is what sends readings
//! under that name, and has the first number that the name had at that depot.

use std::fmt;
use std::str::FromStr;

use tiertrack_protocol::Route;
use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, Profile, Version};

pub const REGIONS: [&str; 3] = ["north", "south", ""];
/// Each sensor's own limit. One is no number.
pub const LIMITS: [&str; 4] = ["2", "-1", "", "5"];
pub const KINDS: [&str; 3] = ["temperature", "door", "pallets"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

#[derive(Clone, Debug)]
pub struct Labels {
    pub region: &'static str,
    pub kind: &'static str,
    pub limit: &'static str,
    pub depot: String,
    pub sensor: String,
}

#[derive(Clone, Debug)]
pub struct Sensor {
    pub name: String,
    pub labels: Labels,
    pub retired: bool,
    /// The versions of the fleet that added and retired it, and that gave it each profile. `None` until the root has made them.
    pub added: Option<Version>,
    pub retired_in: Option<Version>,
    pub profiles: Vec<(Option<Version>, Profile)>,
}

impl Sensor {
    pub fn is_working_in(&self, fleet: Version) -> bool {
        self.added <= Some(fleet) && self.retired_in.is_none_or(|retired| fleet < retired)
    }

    pub fn profile_in(&self, fleet: Version) -> Profile {
        self.profiles.iter().rfind(|it| it.0 <= Some(fleet)).map_or(Profile::default(), |it| it.1)
    }
}

#[derive(Clone, Debug)]
pub struct Depot {
    pub home: usize,
    pub region: &'static str,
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

    /// Whether a source under this version of the fleet means this sensor by its name.
    pub fn shows(&self, sensor: usize, fleet: Version) -> bool {
        let own = &self.sensors[sensor];
        self.named(&own.name, fleet).map_or(own.retired_in.is_none(), |named| named == sensor)
    }
}

#[derive(Clone, Debug, Default)]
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

    pub fn add_depot(&mut self, home: usize, sensors: usize) {
        let (number, region) = (self.depots.len(), REGIONS[(home + self.depots.len() / 4) % REGIONS.len()]);
        self.depots.push(Depot { home, region, sensors: Vec::new(), retired: false });
        (0..sensors).for_each(|_| self.add_sensor(number));
    }

    pub fn add_sensor(&mut self, depot: usize) {
        let Depot { region, sensors, .. } = &mut self.depots[depot];
        let kind = KINDS[(depot + sensors.len()) % KINDS.len()];
        let (name, limit) = (format!("s{depot}-{}", sensors.len()), LIMITS[(depot + sensors.len()) % LIMITS.len()]);
        let labels = Labels { region, kind, limit, depot: Node::Depot(depot).to_string(), sensor: name.clone() };
        sensors.push(Sensor { name, labels, retired: false, added: None, retired_in: None, profiles: Vec::new() });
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

    pub fn fleet(&self) -> Fleet {
        let hub = |hub| FleetHub { name: Node::Hub(hub).to_string(), address: Some(Node::Hub(hub).to_string()) };
        let depot = |number: usize| FleetDepot {
            name: Node::Depot(number).to_string(),
            hub: Node::Hub(self.depots[number].home).to_string(),
            labels: vec![self.depots[number].region.to_owned()],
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
            depot_labels: vec!["region".to_owned()],
            depots: self.working_depots().map(depot).collect(),
            sensor_labels: columns.map(String::from).collect(),
            sensors: sensors.map(sensor).collect(),
            ..Fleet::default()
        }
    }
}

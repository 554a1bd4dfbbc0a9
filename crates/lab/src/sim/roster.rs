//! The simulated fleet. Nodes and sensors are numbered in order of joining, and a number is never reused.

use std::fmt;
use std::str::FromStr;

use tiertrack_protocol::Route;
use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor};

pub const REGIONS: [&str; 3] = ["north", "south", ""];
/// Each sensor's own limit. One is no number.
const LIMITS: [&str; 4] = ["2", "-1", "", "5"];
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
}

#[derive(Clone, Debug)]
pub struct Depot {
    pub home: usize,
    pub region: &'static str,
    pub sensors: Vec<Sensor>,
    pub retired: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// By hub, whether it is still in the fleet.
    pub hubs: Vec<bool>,
    pub depots: Vec<Depot>,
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
        sensors.push(Sensor { name, labels, retired: false });
    }

    pub fn fleet(&self) -> Fleet {
        let hub = |hub| FleetHub { name: Node::Hub(hub).to_string(), address: Some(Node::Hub(hub).to_string()) };
        let depot = |number: usize| FleetDepot {
            name: Node::Depot(number).to_string(),
            hub: Node::Hub(self.depots[number].home).to_string(),
            labels: vec![self.depots[number].region.to_owned()],
        };
        let sensors = self.working_depots().flat_map(|depot| &self.depots[depot].sensors).filter(|s| !s.retired);
        let sensor = |Sensor { name, labels, .. }: &Sensor| FleetSensor {
            name: name.clone(),
            depot: labels.depot.clone(),
            labels: vec![labels.kind.to_owned(), labels.limit.to_owned()],
        };
        Fleet {
            hubs: self.working_hubs().map(hub).collect(),
            depot_labels: vec!["region".to_owned()],
            depots: self.working_depots().map(depot).collect(),
            sensor_labels: vec!["kind".to_owned(), "max_c".to_owned()],
            sensors: sensors.map(sensor).collect(),
            mappings: String::new(),
        }
    }
}

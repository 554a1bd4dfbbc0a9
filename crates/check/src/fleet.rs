//! A fleet's two CSV files, with depots, hubs and sensors numbered in file order.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};

use super::corrections::{Correction, Step};
use super::{Ms, STALE_AFTER};

pub struct Fleet {
    pub hubs: Vec<String>,
    pub depots: Vec<Depot>,
    /// Those of the file, and then those that the corrections make.
    pub sensors: Vec<Sensor>,
    pub corrections: Vec<Correction>,
    /// The version and `moved_at` of each correction that has been made so far.
    pub(super) versions: Mutex<Vec<(u64, Option<Ms>)>>,
    pub(super) corrected_at: Mutex<Vec<Ms>>,
    /// The text columns that queries see: `sensor`, `depot`, the sensor's labels and then its depot's.
    pub columns: Vec<String>,
    depot_ids: HashMap<String, usize>,
    sensor_ids: HashMap<String, usize>,
}

pub struct Depot {
    pub name: String,
    pub home: usize,
    pub stale_after: Ms,
    pub sensors: Vec<usize>,
}

impl Depot {
    /// How much longer its `stale_after` is than the default.
    pub fn leeway(&self) -> Ms {
        self.stale_after - STALE_AFTER
    }
}

#[derive(Clone)]
pub struct Sensor {
    pub depot: usize,
    /// One value for each of [`Fleet::columns`].
    pub labels: Vec<String>,
    /// When it is in the fleet.
    pub steps: Range<Step>,
    /// The sensor that its device feeds after a correction.
    pub successor: Option<usize>,
    /// The other sensor that has its name, if it is corrected.
    pub namesake: Option<usize>,
}

impl Sensor {
    pub fn name(&self) -> &str {
        &self.labels[0]
    }
}

impl Fleet {
    pub fn load(dir: &Path) -> Result<Fleet> {
        let read = |file: &str| {
            std::fs::read_to_string(dir.join(file)).with_context(|| format!("reading {file} in {}", dir.display()))
        };
        Fleet::parse(&read("depots.csv")?, &read("sensors.csv")?)?.with_corrections(dir)
    }

    pub fn parse(depots_csv: &str, sensors_csv: &str) -> Result<Fleet> {
        let mut depot_file = csv::Reader::from_reader(depots_csv.as_bytes());
        let mut sensor_file = csv::Reader::from_reader(sensors_csv.as_bytes());
        let columns = sensor_file.headers()?.iter().chain(depot_file.headers()?.iter().skip(2));
        let columns = columns.map(String::from).collect();

        let of_stale_after = depot_file.headers()?.iter().position(|column| column == "stale_after");
        let depot_rows: Vec<_> = depot_file.records().collect::<Result<_, _>>()?;
        let (mut hubs, mut depots) = (Vec::<String>::new(), Vec::new());
        for row in &depot_rows {
            let home = hubs.iter().position(|hub| *hub == row[1]).unwrap_or_else(|| {
                hubs.push(row[1].into());
                hubs.len() - 1
            });
            let stale_after = of_stale_after.map(|column| &row[column]).filter(|text| !text.is_empty());
            let stale_after = stale_after.map_or(Ok(STALE_AFTER), super::questions::duration)?;
            depots.push(Depot { name: row[0].into(), home, stale_after, sensors: Vec::new() });
        }
        let depot_ids: HashMap<_, _> = depots.iter().map(|depot| depot.name.clone()).zip(0..).collect();

        let mut sensors = Vec::new();
        for row in sensor_file.records() {
            let row = row?;
            let depot: usize = *depot_ids.get(&row[1]).with_context(|| format!("no depot {}", &row[1]))?;
            depots[depot].sensors.push(sensors.len());
            let labels = row.iter().chain(depot_rows[depot].iter().skip(2)).map(String::from).collect();
            sensors.push(Sensor { depot, labels, steps: 0..Step::MAX, successor: None, namesake: None });
        }
        let sensor_ids = sensors.iter().map(|sensor| sensor.name().to_owned()).zip(0..).collect();
        let (corrections, versions, corrected_at) = Default::default();
        Ok(Fleet { hubs, depots, sensors, corrections, versions, corrected_at, columns, depot_ids, sensor_ids })
    }

    pub fn depot(&self, name: &str) -> Option<usize> {
        self.depot_ids.get(name).copied()
    }

    pub fn sensor(&self, name: &str) -> Option<usize> {
        self.sensor_ids.get(name).copied()
    }

    pub fn hub(&self, name: &str) -> Option<usize> {
        self.hubs.iter().position(|hub| hub == name)
    }

    /// A sensor's label, if the fleet has that column.
    pub fn label(&self, sensor: usize, column: &str) -> Option<&str> {
        Some(&self.sensors[sensor].labels[self.columns.iter().position(|name| name == column)?])
    }

    pub fn period(&self, sensor: usize) -> Option<Ms> {
        self.length(sensor, "period")
    }

    pub fn uploads_every(&self, sensor: usize) -> Option<Ms> {
        self.length(sensor, "uploads_every")
    }

    fn length(&self, sensor: usize, column: &str) -> Option<Ms> {
        super::questions::duration(self.label(sensor, column).filter(|text| !text.is_empty())?).ok()
    }

    /// The most that any of these depots has.
    pub fn leeway_of(&self, depots: &[u32]) -> Ms {
        depots.iter().map(|&depot| self.depots[depot as usize].leeway()).max().unwrap_or(0)
    }

    /// How many sensors it has at any one time.
    pub fn size(&self) -> usize {
        self.sensor_ids.len()
    }

    /// The depots whose home is `hub`.
    pub fn region(&self, hub: usize) -> impl Iterator<Item = usize> + '_ {
        (0..self.depots.len()).filter(move |&depot| self.depots[depot].home == hub)
    }
}

//! Fills an archive as hubs would, without waiting for any time to pass.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use tiertrack_archive::{Archive, Arrival, Compactor, FleetChange, Location, Moves, Piece, Ranges, Upload};
use tiertrack_query::{Batch, Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Reading, Record, Time};

use crate::common::{RUNTIME, succeeded, tiertrack};

pub const MINUTE: Time = 60_000;
pub const HOUR: Time = 60 * MINUTE;
/// 2026-12-01T00:00:00Z.
const START: Time = 1_796_083_200_000;

pub fn hour(hours: i64) -> Time {
    START + hours * HOUR
}

pub struct Past {
    folder: TempDir,
    archive: Archive,
    fleet: Fleet,
    catalog: Catalog,
    /// The names of the changes of fleet.
    stored: Vec<String>,
    /// Those that are in the fleet.
    logs: BTreeMap<String, Log>,
}

#[derive(Default)]
struct Log {
    unarchived: Piece,
    is_cut_off: bool,
}

impl Past {
    /// A fleet has the depots `d0` to `d2`, and is given as its `sensors.csv`, with spaces between the lines.
    pub fn new(sensors: &str) -> Past {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open(&Location::of_folder(folder.path()).unwrap()).unwrap();
        let log = || Log { unarchived: Piece { after: -1, ..Piece::default() }, ..Log::default() };
        let logs = ["d0", "d1", "d2"].map(|name| (name.into(), log())).into();
        let mut past =
            Past { folder, archive, fleet: Fleet::default(), catalog: Catalog::default(), stored: Vec::new(), logs };
        past.found(sensors);
        past
    }

    /// Stores the first change of the fleet's history, or stores it again.
    pub fn found(&mut self, sensors: &str) {
        self.fleet = self.fleet_of(sensors);
        self.catalog = Catalog::found(&self.fleet, &BTreeMap::new()).unwrap();
        self.begin_history();
    }

    /// Roots of an older release had the first fleet and then the second, and are migrated.
    pub fn migrate(&mut self, first: &str, second: &str) {
        (self.catalog, self.fleet) =
            (Catalog::found(&self.fleet_of(first), &BTreeMap::new()).unwrap(), self.fleet_of(second));
        self.catalog.apply_verbatim(&self.fleet, START).unwrap();
        self.begin_history();
    }

    fn begin_history(&mut self) {
        self.stored.clear();
        self.store_change(&Catalog::default(), START);
        self.logs.values_mut().for_each(|log| log.unarchived.fleets.0 = vec![(0, self.catalog.fleet_version)]);
    }

    fn fleet_of(&self, sensors: &str) -> Fleet {
        let mut lines = sensors.split(' ').map(|line| Vec::from_iter(line.split(',').map(String::from)));
        let depot = |name: &String| FleetDepot { name: name.clone(), hub: "h".into(), labels: Vec::new() };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: self.logs.keys().map(depot).collect(),
            sensor_labels: lines.next().unwrap().split_off(2),
            sensors: lines
                .map(|it| FleetSensor { name: it[0].clone(), depot: it[1].clone(), labels: it[2..].into() })
                .collect(),
            ..Fleet::default()
        }
    }

    fn store_change(&mut self, before: &Catalog, time: Time) {
        let change = FleetChange::between(before, &self.catalog, time, &BTreeMap::new());
        RUNTIME.block_on(self.archive.store_fleet_after(&mut self.stored, vec![change])).unwrap();
    }

    pub fn apply(&mut self, time: Time, sensors: &str) {
        let (fleet, before, mut moves) = (self.fleet_of(sensors), self.catalog.clone(), Moves::default());
        self.catalog.apply_verbatim(&fleet, time).unwrap();
        let version = self.catalog.fleet_version;
        assert!(version > before.fleet_version, "nothing has changed");
        self.store_change(&before, time);
        for old in std::mem::replace(&mut self.fleet, fleet).sensors {
            if let Some(new) = self.fleet.sensors.iter().find(|it| it.name == old.name && it.depot != old.depot) {
                let arrival = |depot: &String, time| Arrival { sensor: old.name.clone(), depot: depot.clone(), time };
                let is_first = !self.folder.path().join("moves").join(&old.name).exists();
                moves
                    .arrivals
                    .extend(is_first.then(|| arrival(&old.depot, 0)).into_iter().chain([arrival(&new.depot, time)]));
                moves.departures.push((old.depot.clone(), version, time));
                self.note(&old.depot, time, Record::Release(version));
            }
        }
        RUNTIME.block_on(self.archive.store_moves(&moves)).unwrap();
        self.logs.values_mut().for_each(|log| log.unarchived.fleets.0.push((time, version)));
    }

    pub fn close(&mut self, depot: &str, time: Time, sensors: &str) {
        self.logs.remove(depot);
        self.apply(time, sensors);
        let moves = Moves { retirements: vec![(depot.into(), time)], ..Moves::default() };
        RUNTIME.block_on(self.archive.store_moves(&moves)).unwrap();
    }

    /// Nothing more of its log is archived.
    pub fn cut_off(&mut self, depot: &str) {
        self.logs.get_mut(depot).unwrap().is_cut_off = true;
    }

    pub fn lose(&mut self, depot: &str, after: Time, to: Time) {
        self.logs.get_mut(depot).unwrap().unarchived.lost = Ranges::of(after, to);
    }

    pub fn note(&mut self, depot: &str, logged_at: Time, record: Record) {
        let batch = Batch { logged_at, boot: 1, readings: Vec::new(), others: vec![record] };
        self.logs.get_mut(depot).unwrap().unarchived.batches.push(batch);
    }

    /// Logs readings, each a time and whole degrees, at the sensor's depot.
    pub fn upload(&mut self, name: &str, logged_at: Time, readings: impl IntoIterator<Item = (Time, i64)>) {
        let mut depots = self.catalog.depots.iter();
        let found = depots.find_map(|depot| {
            Some((depot, depot.sensors.iter().position(|it| it.name == name && it.retired.is_none())?))
        });
        let (depot, number) = found.unwrap();
        let reading = |(time, degrees): (Time, i64)| Reading { sensor: number as u16, time, value: 1000 * degrees };
        let batch = Batch::of_readings(logged_at, 1, readings.into_iter().map(reading).collect());
        self.logs.get_mut(&depot.name).unwrap().unarchived.batches.push(batch);
    }

    pub fn archive_to(&mut self, to: Time) {
        let uploads = self.catalog.depots.iter().filter_map(|depot| {
            let log = self.logs.get_mut(&depot.name).filter(|log| !log.is_cut_off)?;
            let next = Piece { after: to, fleets: log.unarchived.fleets.clone(), ..Piece::default() };
            let piece = Piece { to, ..std::mem::replace(&mut log.unarchived, next) };
            Some(Upload {
                depot: depot.name.clone(),
                sensors: depot.sensors.iter().map(|it| it.name.clone()).collect(),
                piece,
            })
        });
        assert_eq!(RUNTIME.block_on(self.archive.store("h", Vec::from_iter(uploads))).unwrap().refused, [0; 0]);
    }

    pub fn lose_newest_fleet(&self) {
        std::fs::remove_file(self.folder.path().join("fleet").join(self.stored.last().unwrap())).unwrap();
    }

    /// As `archive verify` finds them.
    pub fn problems(&self) -> usize {
        RUNTIME.block_on(self.archive.verify(&BTreeMap::new())).unwrap().problems.len()
    }

    pub fn merge(&self, hours_later: u64) {
        let now = SystemTime::now() + Duration::from_secs(3600 * hours_later);
        RUNTIME.block_on(Compactor::new(self.archive.clone(), "h").run(now)).unwrap();
    }

    /// What a command prints of a period, and its remarks.
    pub fn run(&self, command: &[&str], period: &Range<Time>) -> (String, String) {
        let [from, to] = [period.start, period.end - 1].map(|time| time.to_string());
        let url = Location::of_folder(self.folder.path()).unwrap().to_string();
        let output = tiertrack([command, &["--archive", &url, "--from", &from, "--to", &to]].concat());
        let remarks = String::from_utf8_lossy(&output.stderr).into_owned();
        (succeeded(output), remarks)
    }

    /// The words of each section.
    pub fn report(&self, options: &[&str], period: &Range<Time>) -> Vec<String> {
        let (page, _) = self.run(&[&["report", "--max", "8"], options].concat(), period);
        let words = |html: &str| {
            let texts = html.split('<').filter_map(|it| Some(it.split_once('>')?.1));
            Vec::from_iter(texts.flat_map(str::split_whitespace)).join(" ")
        };
        page.split("<footer").next().unwrap().split("<section>").skip(1).map(words).collect()
    }
}

/// A reading every quarter of an hour.
pub fn steady(hours: Range<i64>, degrees: i64) -> impl Iterator<Item = (Time, i64)> {
    (hour(hours.start)..hour(hours.end)).step_by(15 * MINUTE as usize).map(move |time| (time, degrees))
}

/// The lines that DuckDB makes of these columns of an export, in order of sensor and time.
pub fn exported(folder: &Path, columns: &str) -> Vec<String> {
    let sql = format!("SELECT concat_ws(',', {columns}) FROM '*/*.parquet' ORDER BY sensor, time");
    let read = Command::new("duckdb").args(["-list", "-noheader", "-c", &sql]).current_dir(folder).output().unwrap();
    succeeded(read).lines().map(String::from).collect()
}

#[track_caller]
pub fn assert_has(text: &str, parts: &[&str]) {
    for part in parts {
        assert!(text.contains(part), "`{part}` is not in: {text}");
    }
}

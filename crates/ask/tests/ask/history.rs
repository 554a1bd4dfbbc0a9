//! A made-up fortnight, both in an archive and in SQLite.
//!
//! Sensors are relabelled, moved, retired and brought back. Readings come late, pieces are stored twice, some objects have been merged, and
//! London's clocks go back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use rusqlite::{Connection, params};
use tempfile::TempDir;
use tiertrack_archive::{Archive, Compactor, FleetChange, Fleets, Location, Piece, Scanner, Upload};
use tiertrack_query::{Batch, Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Mark, Reading, Time};

pub const HOUR: Time = 3_600_000;
/// 21 October 2026.
pub const START: Time = 1_792_540_800_000;
pub const END: Time = START + 14 * 24 * HOUR;
const STEP: Time = 12 * HOUR;

pub struct History {
    pub folder: TempDir,
    pub scanner: Scanner,
    /// Its table `log` has every reading, `ends` when each stay ended, and `labels` what the fleet gave a sensor at each time.
    pub db: Connection,
}

#[derive(Clone, Copy)]
struct Sensor {
    depot: Option<usize>,
    stay: usize,
    kind: &'static str,
    max_c: &'static str,
}

fn fleet(sensors: &[Sensor]) -> Fleet {
    let depot =
        |number| FleetDepot { name: format!("d{number}"), hub: "h".into(), labels: vec![format!("zone {number}")] };
    let sensor = |(number, it): (usize, &Sensor)| {
        let labels = vec![it.kind.into(), it.max_c.into()];
        Some(FleetSensor { name: format!("s{number}"), depot: format!("d{}", it.depot?), labels })
    };
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depot_labels: vec!["Time".into()],
        depots: (0..2).map(depot).collect(),
        sensor_labels: vec!["kind".into(), "max_c".into()],
        sensors: sensors.iter().enumerate().filter_map(sensor).collect(),
        ..Fleet::default()
    }
}

pub async fn history(rng: &mut Rng) -> History {
    let (folder, db) = (tempfile::tempdir().unwrap(), Connection::open_in_memory().unwrap());
    let archive = Archive::open(&Location::of_folder(folder.path()).unwrap()).unwrap();
    let columns = "sensor TEXT, depot TEXT, stay INT, kind TEXT, max_c TEXT, at INT, value REAL, logged INT";
    db.execute_batch("CREATE TABLE labels (sensor TEXT, stay INT, kind TEXT, max_c TEXT, at INT)").unwrap();
    db.execute_batch(&format!("CREATE TABLE taken ({columns}); CREATE TABLE ends (sensor TEXT, stay INT, at INT)"))
        .unwrap();
    let mut sensors = [0, 0, 0, 1, 1].map(|depot| Sensor { depot: Some(depot), stay: 0, kind: "fridge", max_c: "5" });
    let mut catalog = Catalog::found(&fleet(&sensors), &BTreeMap::new()).unwrap();
    let mut changes = vec![FleetChange::between(&Catalog::default(), &catalog, START, &BTreeMap::new())];
    let (mut taken, mut counts, mut came) = (BTreeSet::new(), [0; 2], [START; 5]);
    for after in (START..END).step_by(STEP as usize) {
        let (number, before) = (rng.usize(..sensors.len()), catalog.clone());
        let sensor = &mut sensors[number];
        match (rng.u32(0..6), [None, Some(0), Some(1)][rng.usize(..3)]) {
            (0, _) => sensor.kind = ["fridge", "door, \"old\""][rng.usize(..2)],
            (1, _) => sensor.max_c = ["5", "8", "n/a"][rng.usize(..3)],
            (2, depot) if depot != sensor.depot => {
                db.execute(
                    "INSERT INTO ends VALUES (?, ?, ?)",
                    params![format!("s{number}"), sensor.stay as i64, after],
                )
                .unwrap();
                (sensor.depot, sensor.stay, came[number]) = (depot, sensor.stay + 1, after);
            }
            _ => {}
        }
        let row = params![format!("s{number}"), sensor.stay as i64, sensor.kind, sensor.max_c, after];
        db.execute("INSERT INTO labels VALUES (?, ?, ?, ?, ?)", row).unwrap();
        catalog.apply_verbatim(&fleet(&sensors), after).unwrap();
        changes.extend(
            (catalog.version > before.version)
                .then(|| FleetChange::between(&before, &catalog, after, &BTreeMap::new())),
        );
        let uploads = catalog.depots.iter().zip(&mut counts).map(|(depot, count)| {
            let mut readings = Vec::new();
            for (entry, sensor) in depot.sensors.iter().zip(0..).filter(|(it, _)| it.retired.is_none()) {
                let number: usize = entry.name[1..].parse().unwrap();
                let Sensor { stay, kind, max_c, .. } = sensors[number];
                for _ in 0..[0, 0, 3, 9][rng.usize(..4)] {
                    let earliest = if rng.u32(0..12) == 0 { came[number] } else { after };
                    let time = (rng.i64(earliest..after + STEP) / 900_000 + 1) * 900_000;
                    let value = [-80_000, 4100, 4400, 8000, 8001, 9500, 12_000, 12_000][rng.usize(..8)];
                    if taken.insert((number, time)) {
                        let row = params![
                            &*entry.name,
                            depot.name,
                            stay as i64,
                            kind,
                            max_c,
                            time,
                            value as f64 / 1000.0,
                            after
                        ];
                        db.execute("INSERT INTO taken VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row).unwrap();
                        readings.push(Reading { sensor, time, value });
                    }
                }
            }
            let [first, last] = [*count, *count + readings.len() as u64].map(|count| Mark { count, boot: 1 });
            *count = last.count;
            let piece = Piece {
                after: if after == START { -1 } else { after },
                to: after + STEP,
                marks: Some((first, last)),
                fleets: Fleets(vec![(after, catalog.fleet_version)]),
                batches: Vec::from_iter((!readings.is_empty()).then(|| Batch::of_readings(after + STEP, 1, readings))),
                ..Piece::default()
            };
            Upload {
                depot: depot.name.clone(),
                sensors: depot.sensors.iter().map(|it| it.name.to_string()).collect(),
                piece,
            }
        });
        let uploads = Vec::from_iter(uploads);
        for hub in &["h", "another"][..rng.usize(1..=2)] {
            assert_eq!(archive.store(hub, uploads.clone()).await.unwrap().refused, [0; 0]);
        }
        if rng.u32(0..10) == 0 {
            let later = Duration::from_secs(3600 * [2, 100][rng.usize(..2)]);
            Compactor::new(archive.clone(), "h").run(SystemTime::now() + later).await.unwrap();
        }
    }
    archive.store_fleet(changes).await.unwrap();
    db.execute_batch(
        "CREATE TABLE log AS SELECT *, CAST(lag(value) OVER own AS REAL) AS previous, (at - lag(at) OVER own) / 1000.0 AS elapsed
         FROM taken WINDOW own AS (PARTITION BY sensor, stay ORDER BY at)",
    )
    .unwrap();
    History { scanner: archive.scanner().await.unwrap(), folder, db }
}

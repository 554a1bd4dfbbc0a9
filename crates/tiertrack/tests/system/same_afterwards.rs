//! Random changes of fleet, rules and queries under a feed, with outages. A restore or an upgrade must then leave the past as it was.
//!
//! `SEED` picks another story than CI's. The upgrade needs `EARLIER_PROGRAM`: see `docs/formats/releases.md`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use fastrand::Rng;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{Flow, Network, PATIENCE, PROGRAM, Relay, eventually, now, succeeded, tiertrack, until};
use crate::roots::rolling_forward::restore_with;

const OPTIONS: [&str; 5] = ["--no-sensors", "--tune", "archive=2", "--tune", "limit=100"];
const DEPOTS: [&str; 3] = ["d1", "d2", "d3"];
const LINES: [&str; 2] = ["vaccine", "dairy"];
const STEPS: usize = 24;
const WINDOW: i64 = 10_000;
const QUERIES: &str = r#"
    [by_line]
    sql = "SELECT depot, line, sum(value) FROM readings GROUP BY depot, line"
    every = "10s"
    within = 0
    [rises]
    sql = "SELECT line, count(*) FROM readings WHERE value > 8 AND previous <= 8 GROUP BY line"
    every = "10s"
    within = 0
"#;
const RULES: &str = r#"
    warm = { when = "value > 8", for = "5s" }
    vaccines = { when = "line = 'vaccine' AND value > 8", for = "5s" }
"#;

struct Sensor {
    depot: usize,
    line: usize,
    is_retired: bool,
    is_warm: bool,
}

impl Sensor {
    fn numbered(no: usize) -> Sensor {
        Sensor { depot: no % 3, line: no % 2, is_retired: false, is_warm: no < 4 }
    }
}

fn write_sensors(folder: &Path, sensors: &[Sensor]) {
    let present = sensors.iter().enumerate().filter(|(_, it)| !it.is_retired);
    let rows = String::from_iter(present.map(|(no, it)| format!("s{no},{},{}\n", DEPOTS[it.depot], LINES[it.line])));
    fs::write(folder.join("sensors.csv"), format!("sensor,depot,line\n{rows}")).unwrap();
}

struct Story {
    network: Network,
    uplinks: [[Relay; 2]; 3],
    sensors: Vec<Sensor>,
    rng: Rng,
}

impl Story {
    fn begin(program: &str, seed: u64) -> Story {
        let sensors = Vec::from_iter((0..7).map(Sensor::numbered));
        let fleet = |folder: &Path| {
            write_sensors(folder, &sensors);
            let depots = "depot,hub\nd1,h1\nd2,h1\nd3,h2\n";
            for (name, text) in [("depots.csv", depots), ("queries.toml", QUERIES), ("rules.toml", RULES)] {
                fs::write(folder.join(name), text).unwrap();
            }
        };
        let mut network = Network::start_program(program, fleet, &OPTIONS);
        let uplinks = DEPOTS.map(|depot| network.relay(depot, ["h1", "h2"]));
        Story { network, uplinks, sensors, rng: Rng::with_seed(seed) }
    }

    /// Each reading goes to every depot, as on a shared broker. Those that lack its sensor reject it.
    fn feed(&mut self) {
        let (mut batch, rng) = (Vec::new(), &mut self.rng);
        for (no, sensor) in self.sensors.iter_mut().enumerate().filter(|(_, it)| !it.is_retired) {
            sensor.is_warm ^= rng.u8(..9) == 0;
            let late = (rng.u8(..12) == 0).then(|| rng.i64(1..15_000));
            for ago in late.into_iter().chain([0]) {
                let value = rng.i32(if sensor.is_warm { 10..40 } else { 0..8 });
                batch.push(json!({"sensor": format!("s{no}"), "time": now() - ago, "value": value}));
            }
        }
        let batch = Value::from(batch);
        for depot in DEPOTS {
            until("the depot takes readings", || self.network.api(depot).post("/api/v1/readings", &batch).is_ok());
        }
    }

    /// The first three sensors stay, so that every depot has one.
    fn change_fleet(&mut self) {
        let (no, next) = (self.rng.usize(3..self.sensors.len()), self.sensors.len());
        let sensor = &mut self.sensors[no];
        match self.rng.u8(..6) {
            0 | 1 => sensor.line = 1 - sensor.line,
            2 | 3 => sensor.depot = (sensor.depot + self.rng.usize(1..3)) % 3,
            4 => sensor.is_retired ^= true,
            _ => self.sensors.push(Sensor::numbered(next)),
        }
        write_sensors(&self.network.path("fleet"), &self.sensors);
        println!("{}", succeeded(self.network.cli("r1", &["fleet", "apply", "fleet", "--yes"])));
    }

    fn act(&mut self) {
        let (root, rng) = (self.network.api("r1"), &mut self.rng);
        let put = |path: &str, body: Value| println!("{path} {}", root.put(path, &body).unwrap());
        match rng.u8(..10) {
            0..4 => self.change_fleet(),
            4 => {
                let (when, lasting) = (format!("value > {}", rng.u8(7..10)), format!("{}s", rng.u8(5..7)));
                put("/api/v1/rules/warm", json!({"when": when, "for": lasting}));
            }
            5 => {
                let sql = format!("SELECT line, count(*) FROM readings WHERE value > {} GROUP BY line", rng.u8(..9));
                put(&format!("/api/v1/queries/q{}", rng.u8(..2)), json!({"sql": sql, "every": "10s", "within": 0}));
            }
            6 | 7 => {
                let (no, flow) = (rng.usize(..3), if rng.bool() { Flow::Cut } else { Flow::Open });
                println!("{} {flow:?} at {}", DEPOTS[no], now());
                self.uplinks[no].iter().for_each(|relay| relay.set(flow));
            }
            _ => {
                let api = self.network.api(["r1", "r1", "d1", "d2", "d3"][rng.usize(..5)]);
                let listed = api.get("/api/v1/excursions").unwrap_or_default();
                if let Some(excursion) = listed["excursions"].as_array().and_then(|all| rng.choice(all)) {
                    let path = format!("/api/v1/excursions/{}/acknowledge", excursion["id"].as_str().unwrap());
                    println!("{path} {:?}", api.post(&path, &json!({"note": format!("seen {}", rng.u32(..))})));
                }
            }
        }
    }

    /// Returns a time by which every window with a reading has ended.
    fn tell(&mut self) -> i64 {
        let backup = self.rng.usize(..STEPS / 2);
        for step in 0..STEPS {
            if step == backup {
                succeeded(self.network.cli("r1", &["backup", "saved"]));
                println!("backed up at {}", now());
            }
            self.feed();
            self.act();
            thread::sleep(Duration::from_secs(1));
        }
        self.uplinks.iter().flatten().for_each(|relay| relay.set(Flow::Open));
        (now() / WINDOW + 1) * WINDOW
    }
}

fn await_all_counted(network: &Network) {
    let time = now();
    for depot in DEPOTS {
        network.await_source(depot, "is covered and archived, with nothing pending", |it| {
            it["archived_to"].as_i64() >= Some(time)
                && it["pending"].as_u64().unwrap_or(0) == 0
                && it["looking_back"] != true
        });
    }
}

/// Every window before `end`, every excursion and every sensor's record, by name.
fn past(network: &Network, end: i64) -> BTreeMap<String, Value> {
    let mut facts = eventually("every window has settled", || {
        let (answers, mut windows) = (network.api("r1").get("/api/v1/answers?from=0").ok()?, BTreeMap::new());
        (answers["time"].as_i64() >= Some(end)).then_some(())?;
        for answer in answers["answers"].as_array()? {
            for row in answer["rows"].as_array()?.iter().filter(|row| row["window"].as_i64() < Some(end)) {
                let name = format!("{} {} {}", answer["query"], row["group"], row["window"]);
                windows.insert(name, (row["settled"] == true).then(|| row["value"].clone())?);
            }
        }
        Some(windows)
    });
    let listed = eventually("excursions are listed", || network.api("r1").get("/api/v1/excursions").ok());
    for it in listed["excursions"].as_array().unwrap() {
        // Only those of one that has ended uncut are exact.
        let extremes = (it["cut"] == false && !it["end"].is_null()).then(|| [&it["min"], &it["max"]]);
        // Release 0.3.0 lists only the last note.
        let last = Vec::from_iter(it["acknowledged"].is_object().then(|| it["acknowledged"].clone()));
        let notes = Vec::from_iter(it["acknowledgements"].as_array().unwrap_or(&last).iter().map(|it| &it["note"]));
        let fields = ["rule", "sensor", "depot", "labels", "start", "end", "cut"].map(|name| &it[name]);
        facts.insert(format!("excursion {}", it["id"]), json!([fields, extremes, notes]));
    }
    let archive = network.folder().network().unwrap().unwrap().archive.unwrap();
    for sensor in (0..7).map(|no| format!("s{no}")) {
        let record = succeeded(network.cli("r1", &["record", &sensor, "--archive", &archive]));
        let lines = record.lines().map(|line| line.split_once(',').unwrap());
        facts.extend(lines.map(|(time, value)| (format!("record {sensor} {time}"), value.into())));
    }
    facts
}

/// Where, when and under which fleet each archived reading counted.
fn placings(network: &Network) -> Vec<String> {
    let archive = network.folder().network().unwrap().unwrap().archive.unwrap();
    (0..7).map(|no| succeeded(tiertrack(["record", &format!("s{no}"), "--logged", "--archive", &archive]))).collect()
}

fn past_outlives(program: &str, seed: u64, event: impl FnOnce(&mut Network)) {
    let mut story = Story::begin(program, env::var("SEED").map_or(seed, |it| it.parse().unwrap()));
    let (end, network) = (story.tell(), &mut story.network);
    // What was pending is logged during the first wait, and archived by the end of the second.
    (0..2).for_each(|_| await_all_counted(network));
    let before = past(network, end);
    assert!(before.keys().any(|name| name.starts_with("excursion")) && before.len() > 100, "{before:?}");

    event(network);
    await_all_counted(network);
    let deadline = Instant::now() + PATIENCE;
    loop {
        let after = past(network, end);
        let names = before.keys().chain(after.keys().filter(|name| !before.contains_key(*name)));
        let changed = names.filter(|name| before.get(*name) != after.get(*name));
        let lines = changed.map(|name| format!("{name}:\n {}\n {}\n", json!(before.get(name)), json!(after.get(name))));
        let differences = String::from_iter(lines);
        if differences.is_empty() {
            return;
        }
        // Depots send their notes again apart from their reports.
        assert!(Instant::now() < deadline, "the past has changed:\n{differences}");
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_restore_leaves_windows_excursions_notes_and_the_archive_as_they_were() {
    past_outlives(PROGRAM, 1, |network| {
        let before = placings(network);
        restore_with(network, &[]);
        await_all_counted(network);
        assert_eq!(placings(network), before);
    });
}

#[test]
#[ignore = "it needs the program of an earlier release"]
fn an_upgrade_leaves_windows_excursions_notes_and_the_archive_as_they_were() {
    past_outlives(&env::var("EARLIER_PROGRAM").unwrap(), 1, |network| {
        DEPOTS.into_iter().for_each(|depot| network.kill(depot));
        assert!(network.down(Signal::TERM).success());
        network.program = PROGRAM.into();
        network.up(&OPTIONS);
    });
}

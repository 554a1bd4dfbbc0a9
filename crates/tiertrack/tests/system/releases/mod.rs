//! This release reads the files of every earlier one.
//!
//! `tests/samples` has a folder for each release: all that a small network left on its disks, and what it had answered.
//! Those files must never be changed. If a test here fails, teach the program to read them. `packaging/freeze` adds the
//! sample of a new release.

mod recording;

use std::fs;
use std::io::read_to_string;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::common::{Network, eventually, now, succeeded, tiertrack};

const DEPOTS: [&str; 3] = ["d1", "d2", "d3"];
const HUBS: [&str; 2] = ["h1", "h2"];

/// A sample's `expected.json`.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// When the network was stopped.
    time: i64,
    token: String,
    /// Every window, at the moment of the backup. Depots logged a little more after that.
    answers: Value,
    /// Requests whose replies must still hold all that they held.
    replies: Vec<(String, Value)>,
    /// For each depot, the CRC-32 of its log as CSV, and how many of its readings count in the end.
    logs: Vec<(u32, u64)>,
    /// The exact value that some queries' first rows must reach.
    values: Vec<(String, f64)>,
}

fn samples_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples")
}

fn samples() -> Vec<PathBuf> {
    fs::read_dir(samples_folder()).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Copies what is in a folder.
fn copy(from: &Path, to: &Path) {
    succeeded(Command::new("cp").arg("-r").arg(from.join(".")).arg(to).output().unwrap());
}

fn log_checksum(network: &Network, depot: &str, to: i64) -> u32 {
    let csv = read_to_string(network.api(depot).stream(&format!("/api/v1/readings?from=0&to={to}")).unwrap());
    crc32fast::hash(csv.unwrap().as_bytes())
}

/// Whether `new` says all that `old` did. Later releases may add fields.
fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => old.iter().all(|(key, old)| includes(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => old.iter().all(|old| new.iter().any(|new| includes(new, old))),
        _ => new == old,
    }
}

/// Only these fields of each item in a list.
fn only<'a>(items: impl IntoIterator<Item = &'a Value>, fields: &[&str]) -> Value {
    items.into_iter().map(|item| fields.iter().map(|&field| (field, item[field].clone())).collect::<Value>()).collect()
}

#[track_caller]
fn assert_settled_windows_kept(old: &Value, new: &Value) {
    let mut compared = 0;
    for old in old["answers"].as_array().unwrap() {
        let new = new["answers"].as_array().unwrap().iter().find(|new| new["query"] == old["query"]).unwrap();
        assert_eq!(new["since"], old["since"], "{}", old["query"]);
        let settled = old["rows"].as_array().unwrap().iter().filter(|row| row["settled"] == true);
        for row in only(settled, &["group", "window", "value", "low", "high", "settled"]).as_array().unwrap() {
            assert!(includes(&new["rows"], &json!([row])), "{} has lost {row}", old["query"]);
            compared += 1;
        }
    }
    assert!(compared > 100, "the sample has only {compared} settled rows");
}

/// Starts this release on a sample's files, as it would be a moment after the sample was made.
fn carries_on(sample: &Path, give_the_root_its_state: impl FnOnce(&Network)) {
    eprintln!("reading {}", sample.display());
    let expected: Expected = serde_json::from_slice(&fs::read(sample.join("expected.json")).unwrap()).unwrap();
    let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    for node in DEPOTS.into_iter().chain(["r1"]) {
        network.wipe(node);
    }
    give_the_root_its_state(&network);
    network.token = expected.token;
    let error = expected.time + 5000 - now();

    network.restart_with_clock("r1", error);
    let every_window = |network: &Network| eventually("it answers", || network.api("r1").get(recording::ALL).ok());
    let answers = every_window(&network);
    let sources = |answers: &Value| {
        only(answers["sources"].as_array().unwrap(), &["depot", "covered_to", "readings", "reset_at"])
    };
    assert_eq!(sources(&answers), sources(&expected.answers));
    assert!(answers["version"].as_u64() >= expected.answers["version"].as_u64());
    assert_settled_windows_kept(&expected.answers, &answers);
    for (path, old) in &expected.replies {
        let new = network.api("r1").get(path).unwrap();
        assert!(includes(&new, old), "{path} was {old}, and is {new}");
    }

    // A depot serves its log and takes readings before it has heard from any hub of this release.
    for (depot, (checksum, _)) in DEPOTS.into_iter().zip(&expected.logs) {
        copy(&sample.join(depot), &network.node(depot).data);
        succeeded(tiertrack(["log".as_ref(), "verify".as_ref(), network.node(depot).data.as_os_str()]));
        network.restart_with_clock(depot, error);
        network.await_ready(depot);
        assert_eq!(log_checksum(&network, depot, expected.time), *checksum, "the log of {depot}");
    }
    let batch = json!([{ "sensor": "door1", "time": now() + error - 2000, "value": 0 }]);
    let logged_at = network.api("d1").post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap();

    HUBS.into_iter().for_each(|hub| network.restart_with_clock(hub, error));
    for (query, value) in &expected.values {
        assert_eq!(network.await_value(query, logged_at), Some(*value), "{query}");
    }
    let answers = network.await_snapshot("every row covers every depot", |answers| {
        let mut rows = answers["answers"].as_array().unwrap().iter().flat_map(|it| it["rows"].as_array().unwrap());
        rows.all(|row| {
            row["covered_to"].is_null() || row["covered_to"].as_i64() >= Some(logged_at) || row["window"].is_i64()
        })
    });
    for (place, (depot, (_, readings))) in DEPOTS.into_iter().zip(&expected.logs).enumerate() {
        let (old, new) = (&expected.answers["sources"][place], &answers["sources"][place]);
        assert_eq!(new["readings"], readings + u64::from(depot == "d1"), "{depot}");
        assert_eq!(new["reset_at"], old["reset_at"], "{depot}");
    }
    // The window that was open at the backup settles, and d1's readings add up, so none was lost or counted twice.
    let rows = eventually("the windows of the upgrade have settled", || {
        let answers = network.api("r1").get(&format!("{}&query=of_d1", recording::ALL)).ok()?;
        let rows = answers["answers"][0]["rows"].as_array()?.clone();
        let mut ended = rows.iter().filter(|row| row["window"].as_i64() <= Some(logged_at));
        ended.all(|row| row["settled"] == true).then_some(rows)
    });
    assert_eq!(rows.iter().map(|row| row["value"].as_f64().unwrap()).sum::<f64>(), (expected.logs[0].1 + 1) as f64);
    assert_settled_windows_kept(&expected.answers, &every_window(&network));
}

fn restore(network: &Network, sample: &Path) {
    let (root, file) = (network.node("r1"), sample.join("roots.backup"));
    // Releases before 0.3.0 kept no such record.
    if sample.join("revocations").exists() {
        fs::copy(sample.join("revocations"), root.tls.join("revocations")).unwrap();
    }
    let [file, data, tls] = [&file, &root.data, &root.tls].map(|path| path.to_str().unwrap());
    succeeded(tiertrack(["migrate", file, "--name", "r1", "--data", data, "--tls", tls]));
}

#[test]
fn every_earlier_backup_is_restored_and_its_depots_carry_on() {
    for sample in samples() {
        carries_on(&sample, |network| restore(network, &sample));
    }
}

/// Release 0.1.0 showed this row as 0, and its backup does not say whether any door was read in that window.
#[test]
#[should_panic(expected = "a zero is exported as empty")]
fn known_issue_a_zero_that_is_imported_from_the_first_release_is_exported_as_empty() {
    let sample = samples_folder().join("523ac1b");
    let expected: Expected = serde_json::from_slice(&fs::read(sample.join("expected.json")).unwrap()).unwrap();
    let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    network.wipe("r1");
    restore(&network, &sample);
    network.token = expected.token;
    network.restart_with_clock("r1", expected.time + 5000 - now());
    let path = format!("{}&query=later", recording::ALL);
    let answers = eventually("it answers", || network.api("r1").get(&path).ok());
    let rows = answers["answers"][0]["rows"].as_array().unwrap();
    let row = rows.iter().find(|row| row["group"]["kind"] == "door" && row["settled"] == true).unwrap();
    assert_eq!(row["value"], 0);
    assert!(row["no_readings"] != true, "a zero is exported as empty");
}

/// These samples have no snapshot, and a depot was reset and another retired while they were recorded.
#[test]
fn a_roots_folder_that_depots_cannot_complete_is_refused_until_it_is_called_a_restore() {
    for sample in samples().into_iter().filter(|sample| sample.join("r1").exists()) {
        let expected: Expected = serde_json::from_slice(&fs::read(sample.join("expected.json")).unwrap()).unwrap();
        let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
        HUBS.into_iter().for_each(|hub| network.kill(hub));
        network.wipe("r1");
        let data = network.node("r1").data.to_str().unwrap().to_owned();
        copy(&sample.join("r1"), data.as_ref());
        fs::copy(sample.join("witness"), network.node("r1").tls.join("witness")).unwrap();
        let refusal = String::from_utf8(tiertrack(["migrate", &data]).stderr).unwrap();
        assert!(refusal.contains("was reset, and retired depot d4 made its last report"), "{refusal}");

        succeeded(tiertrack(["migrate", &data, "--call-it-a-restore"]));
        network.token = expected.token;
        network.restart_with_clock("r1", expected.time + 5000 - now());
        let answers = eventually("it answers", || network.api("r1").get(recording::ALL).ok());
        assert!(answers["version"].as_u64() >= expected.answers["version"].as_u64());
        for (path, old) in expected.replies.iter().filter(|(path, _)| !path.contains("excursions")) {
            let new = network.api("r1").get(path).unwrap();
            assert!(includes(&new, old), "{path} was {old}, and is {new}");
        }
    }
}

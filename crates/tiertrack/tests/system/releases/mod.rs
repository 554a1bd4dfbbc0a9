//! This release reads the files of every earlier one, and those that it wrote when it was frozen.
//!
//! `tests/samples` has a folder for each release: all that a small network left on its disks, and what it had answered.
//! Those files must never be changed. If a test here fails, teach the program to read them. `packaging/freeze` adds the
//! sample of a new release.

mod earlier_program;
mod early_package;
mod from_hubs;
mod harm;
mod killed;
mod last_reports;
mod messages;
mod network;
mod old_backup;
mod recording;
mod root_logs;
mod under_load;

use std::fs;
use std::io::read_to_string;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::common::{Network, eventually, now, succeeded, tiertrack};

const ALL: &str = "/api/v1/answers?from=0";
const DEPOTS: [&str; 3] = ["d1", "d2", "d3"];
const ROOTS: [&str; 3] = ["r1", "r2", "r3"];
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

/// In order of name.
fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    found.sort();
    found
}

fn samples() -> Vec<PathBuf> {
    entries(&samples_folder())
}

/// What a node has written into its `--tls` folder.
fn files_beside_keys(network: &Network, node: &str) -> Vec<PathBuf> {
    let all = entries(&network.node(node).tls).into_iter();
    all.filter(|file| file.extension().is_none_or(|it| it != "pem")).collect()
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
    // The samples of whole networks have no such query, and fewer windows.
    let has_backlog = old["answers"].as_array().unwrap().iter().any(|it| it["query"] == "of_d1");
    assert!(compared > if has_backlog { 100 } else { 30 }, "the sample has only {compared} settled rows");
}

impl Expected {
    fn of(sample: &Path) -> Expected {
        eprintln!("reading {}", sample.display());
        serde_json::from_slice(&fs::read(sample.join("expected.json")).unwrap()).unwrap()
    }

    /// That of a clock that shows a moment after the sample was made.
    fn clock_error(&self) -> i64 {
        self.time + 5000 - now()
    }

    /// Waits for a root's first answer, and checks it and the root's other replies.
    fn assert_kept(&self, network: &Network, root: &str) -> Value {
        let answers = eventually("it answers", || network.api(root).get(ALL).ok());
        assert!(answers["version"].as_u64() >= self.answers["version"].as_u64());
        assert_settled_windows_kept(&self.answers, &answers);
        for (old, new) in sources(&self.answers).iter().zip(sources(&answers)) {
            for field in ["covered_to", "archived_to", "readings"] {
                assert!(new[field].as_i64() >= old[field].as_i64(), "{field} has gone back from {old} to {new}");
            }
            let harm = |source| only([source], &["depot", "reset_at", "lost"]);
            assert!(includes(&harm(new), &harm(old)) || old["lost"].is_null(), "{old} has become {new}");
        }
        for (path, old) in &self.replies {
            let new = eventually("it answers", || network.api(root).get(path).ok());
            assert!(includes(&new, old), "{path} was {old}, and is {new}");
        }
        answers
    }

    /// A depot serves its log before it has heard from any hub of this release.
    fn assert_log_kept(&self, network: &Network, depot: &str) {
        let place = DEPOTS.iter().position(|it| *it == depot).unwrap();
        network.await_ready(depot);
        assert_eq!(log_checksum(network, depot, self.time), self.logs[place].0, "the log of {depot}");
    }

    /// Sees that every reading counts once, with that of [`log_one_more`], and that the open windows settle.
    fn assert_carries_on(&self, network: &Network, root: &str, logged_at: i64) {
        for (query, value) in &self.values {
            assert_eq!(network.await_value(query, logged_at), Some(*value), "{query}");
        }
        let answers = eventually("every row is current, or settled if its window has ended", || {
            let answers = network.api(root).get(ALL).ok()?;
            let rows = |query: &'static str| {
                let answer = answers["answers"].as_array().unwrap().iter().filter(move |it| it["query"] == query);
                answer.flat_map(|it| it["rows"].as_array().unwrap())
            };
            let mut all = answers["answers"].as_array().unwrap().iter().flat_map(|it| it["rows"].as_array().unwrap());
            let is_current = |row: &Value| row["covered_to"].is_null() || row["covered_to"].as_i64() >= Some(logged_at);
            let has_settled = |row: &Value| row["settled"] == true || row["window"].as_i64() > Some(logged_at);
            let is_done = all.all(|row| is_current(row) || row["window"].is_i64())
                && ["of_d1", "later"].into_iter().flat_map(rows).all(has_settled);
            is_done.then_some(answers)
        });
        for (place, (depot, (_, readings))) in DEPOTS.into_iter().zip(&self.logs).enumerate() {
            let (old, new) = (&self.answers["sources"][place], &answers["sources"][place]);
            assert_eq!(new["readings"], readings + u64::from(depot == "d1"), "{depot}");
            assert_eq!(new["reset_at"], old["reset_at"], "{depot}");
        }
        assert_settled_windows_kept(&self.answers, &answers);
    }
}

fn log_one_more(network: &Network, clock_error: i64) -> i64 {
    let batch = json!([{ "sensor": "door1", "time": now() + clock_error - 2000, "value": 0 }]);
    network.api("d1").post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap()
}

fn sources(answers: &Value) -> &[Value] {
    answers["sources"].as_array().unwrap()
}

/// Founds the first root from a sample's backup.
fn migrate_backup(network: &Network, sample: &Path) {
    let (root, file) = (network.node("r1"), sample.join("roots.backup"));
    network.empty_vault();
    // Releases before 0.3.0 kept no such record.
    for record in ["revocations", "r1.tls/revocations"].map(|it| sample.join(it)).iter().filter(|it| it.exists()) {
        fs::copy(record, root.tls.join("revocations")).unwrap();
    }
    let [file, data, tls] = [&file, &root.data, &root.tls].map(|path| path.to_str().unwrap());
    // Each was taken while its hubs ran.
    succeeded(tiertrack(["migrate", file, "--name", "r1", "--data", data, "--tls", tls, "--call-it-a-restore"]));
}

#[test]
fn every_earlier_backup_is_restored_and_its_depots_carry_on() {
    for sample in samples().into_iter().filter(|sample| sample.join("roots.backup").exists()) {
        let expected = Expected::of(&sample);
        let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
        HUBS.into_iter().for_each(|hub| wipe_for_sample(&mut network, hub));
        DEPOTS.into_iter().chain(["r1"]).for_each(|node| network.wipe(node));
        migrate_backup(&network, &sample);
        network.token = expected.token.clone();
        let error = expected.clock_error();

        network.restart_with_clock("r1", error);
        let coverage = |answers: &Value| only(sources(answers), &["depot", "covered_to", "readings", "reset_at"]);
        assert_eq!(coverage(&expected.assert_kept(&network, "r1")), coverage(&expected.answers));
        for depot in DEPOTS {
            copy(&sample.join(depot), &network.node(depot).data);
            succeeded(tiertrack(["log".as_ref(), "verify".as_ref(), network.node(depot).data.as_os_str()]));
            network.restart_with_clock(depot, error);
            expected.assert_log_kept(&network, depot);
        }
        // It takes readings before it has heard from any hub of this release.
        let logged_at = log_one_more(&network, error);
        HUBS.into_iter().for_each(|hub| network.restart_with_clock(hub, error));
        expected.assert_carries_on(&network, "r1", logged_at);
        let answers = network.api("r1").get(&format!("{ALL}&query=of_d1")).unwrap();
        let counts = answers["answers"][0]["rows"].as_array().unwrap().iter().map(|row| row["value"].as_f64().unwrap());
        assert_eq!(counts.sum::<f64>(), (expected.logs[0].1 + 1) as f64);
    }
}

/// These samples have no snapshot, and a depot was reset and another retired while they were recorded.
#[test]
fn a_roots_folder_that_depots_cannot_complete_is_refused_until_it_is_called_a_restore() {
    for sample in samples().into_iter().filter(|sample| sample.join("r1").exists()) {
        let expected = Expected::of(&sample);
        let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
        HUBS.into_iter().for_each(|hub| network.kill(hub));
        network.wipe("r1");
        network.empty_vault();
        let data = network.node("r1").data.to_str().unwrap().to_owned();
        copy(&sample.join("r1"), data.as_ref());
        fs::copy(sample.join("witness"), network.node("r1").tls.join("witness")).unwrap();
        let refusal = String::from_utf8(tiertrack(["migrate", &data]).stderr).unwrap();
        assert_eq!(refusal.matches("was reset, and retired depot d4 made its last report").count(), 1, "{refusal}");

        succeeded(tiertrack(["migrate", &data, "--call-it-a-restore"]));
        network.token = expected.token.clone();
        network.restart_with_clock("r1", expected.clock_error());
        let answers = eventually("it answers", || network.api("r1").get(ALL).ok());
        assert!(answers["version"].as_u64() >= expected.answers["version"].as_u64());
        for (path, old) in expected.replies.iter().filter(|(path, _)| !path.contains("excursions")) {
            let new = network.api("r1").get(path).unwrap();
            assert!(includes(&new, old), "{path} was {old}, and is {new}");
        }
    }
}

/// The network that made a node's keys left its history and its time beside them, which are not the sample's.
fn wipe_for_sample(network: &mut Network, node: &str) {
    network.wipe(node);
    files_beside_keys(network, node).into_iter().for_each(|file| fs::remove_file(file).unwrap());
}

#[test]
#[should_panic(expected = "a depot's lost disk stops the upgrade")]
fn known_issue_a_roots_folder_from_before_0_4_is_refused_if_a_depot_lost_its_disk_since_its_snapshot() {
    let (data, sample) = (tempfile::tempdir().unwrap(), samples().into_iter().find(|it| it.join("r1").exists()));
    copy(&sample.unwrap().join("r1"), data.path());
    let said = String::from_utf8(tiertrack(["migrate".as_ref(), data.path().as_os_str()]).stderr).unwrap();
    assert!(!said.contains("was reset"), "a depot's lost disk stops the upgrade: {said}");
}

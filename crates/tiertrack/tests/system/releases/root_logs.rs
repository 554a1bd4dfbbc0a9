//! Records a root's logs with a release's own program, which `EARLIER_PROGRAM` names. `crates/migrate/src/root/recorded.rs` replays them.

use std::fs;
use std::path::{Path, PathBuf};

use axum::Router;
use axum::routing::any;
use serde_json::{Value, json};
use tiertrack_group::Older;
use tiertrack_migrate::root::{state, state_of_folder};

use super::recording::{
    SENSORS_CSV, acknowledge_an_excursion, change_everything, found, log, retire_d4, use_the_depots_own_stores,
};
use super::{DEPOTS, HUBS, copy};
use crate::common::{Network, RUNTIME, eventually, now, succeeded, until};

/// A backup's heading and checksum.
const BEFORE_SNAPSHOT: usize = "tiertrack backup 1\n".len() + 32;

/// An Alertmanager that takes every alert, and has none.
fn alertmanager() -> String {
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    RUNTIME.spawn(axum::serve(listener, Router::new().fallback(any(async || axum::Json(json!([]))))).into_future());
    url
}

fn await_coverage(network: &Network) {
    let time = now();
    for depot in DEPOTS {
        network.await_source(depot, "is covered", |it| it["covered_to"].as_i64() >= Some(time));
    }
}

fn excursions_of(network: &Network, sensor: &str) -> Vec<Value> {
    let listed =
        eventually("it answers", || network.api("r1").get(&format!("/api/v1/excursions?sensor={sensor}")).ok());
    listed["excursions"].as_array().unwrap().clone()
}

/// Saves the root's log as far as a backup of this moment, and that backup's state beside it.
fn save(network: &Network, path: &Path) {
    fs::remove_file(network.path("now.backup")).ok();
    succeeded(network.cli("r1", &["backup", "now.backup"]));
    let backup = fs::read(network.path("now.backup")).unwrap().split_off(BEFORE_SNAPSHOT);
    let (data, mut found) = (tempfile::tempdir().unwrap(), None);
    network.pause("r1");
    copy(&network.node("r1").data, data.path());
    network.resume("r1");
    tiertrack_group::convert(data.path(), |older| Ok(found.insert(older).snapshot.clone().unwrap_or_default()))
        .unwrap();
    let Older { version, snapshot, mut entries } = found.expect("the program is of an earlier release");
    let replayed =
        |entries: &[Vec<u8>]| state_of_folder(version, snapshot.as_deref(), entries, None).unwrap().version();
    while replayed(&entries) > state(&backup).unwrap().version() {
        entries.pop();
    }
    assert_eq!(replayed(&entries), state(&backup).unwrap().version());
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let recording = postcard::to_stdvec(&(version, snapshot, entries, backup)).unwrap();
    std::io::Write::write_all(&mut fs::File::create_new(path).unwrap(), &recording).unwrap();
}

fn restore(network: &mut Network) {
    network.wipe("r1");
    let root = network.node("r1");
    let [data, tls] = [&root.data, &root.tls].map(|path| path.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "early.backup", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    network.await_ready("r1");
}

fn apply_sensors(network: &Network, edit: impl Fn(String) -> String) {
    let file = network.path("fleet/sensors.csv");
    fs::write(&file, edit(fs::read_to_string(&file).unwrap())).unwrap();
    until("the fleet is applied", || network.cli("r1", &["fleet", "apply", "fleet", "--yes"]).status.success());
    await_coverage(network);
}

/// Late readings lengthen one run and split another. A relabel and an edit of its rule each find one open.
fn change_the_past(network: &Network) {
    let start = now() - 600_000;
    log(network, "d1", [("truck", start, 9.0), ("truck", start + 60_000, 12.0), ("truck", start + 120_000, 9.5)]);
    apply_sensors(network, |it| it.replace("truck,d1,logger", "truck,d1,temperature"));
    let first = excursions_of(network, "t2").last().unwrap()["start"].as_i64().unwrap();
    log(network, "d2", [("t2", first - 2000, 10.0), ("t2", first + 6000, 2.0), ("t2", first - 90_000, 1.0)]);
    log(network, "d3", [("t3", start, 9.0), ("t3", start + 60_000, 12.0), ("t3", start + 120_000, 2.0)]);
    await_coverage(network);
    apply_sensors(network, |it| it.replace("t1,d1,temperature,acme", "t1,d1,temperature,zenith"));
    let rule = json!({ "when": "kind = 'temperature' AND value > 7", "for": "6s" });
    network.api("r1").put("/api/v1/rules/warm", &rule).unwrap();
    let time = now();
    until("the rule's time has passed", || now() > time + 7000);
    network.log("d1", "t1", 13.0);
    network.log("d2", "t2", 3.0);
    await_coverage(network);
}

/// `SAMPLE` names the release.
#[test]
#[ignore = "it writes into the repository, and needs the program of an earlier release"]
fn record_a_roots_logs() {
    let [release, program] = ["SAMPLE", "EARLIER_PROGRAM"].map(|name| std::env::var(name).unwrap());
    let folder = PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "../migrate/logs", &release]);
    let mut network = Network::start_program(&program, found, &["--no-sensors", "--alertmanager", &alertmanager()]);
    network.log("d4", "t4", 4.0);
    let acknowledgement = acknowledge_an_excursion(&network, "d1", "t1");
    succeeded(network.cli("r1", &["backup", "early.backup"]));
    use_the_depots_own_stores(&network, &acknowledgement);
    acknowledge_an_excursion(&network, "d2", "t2");
    network.wipe("d3");
    network.restart("d3");
    await_coverage(&network);
    retire_d4(&mut network);
    assert_eq!(fs::read_to_string(network.path("fleet/sensors.csv")).unwrap(), SENSORS_CSV);
    save(&network, &folder.join("founded"));

    network.kill("d3");
    restore(&mut network);
    let time = now();
    until("the other depots have had time to report", || now() > time + 15_000);
    save(&network, &folder.join("waiting"));
    network.restart("d3");
    await_coverage(&network);
    until("it takes changes", || network.api("r1").post(&acknowledgement, &json!({ "note": "seen again" })).is_ok());
    change_everything(&network);
    acknowledge_an_excursion(&network, "d3", "door3");
    change_the_past(&network);
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    save(&network, &folder.join("restored"));
}

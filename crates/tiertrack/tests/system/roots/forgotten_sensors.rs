//! A root is restored from before some sensors were added.

use std::fs;
use std::io::read_to_string;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use serde_json::{Value, json};

use crate::common::{Network, SENSORS, now, succeeded, until};

/// Makes these the only added sensors.
fn add(network: &Network, depot: &str, added: &[&str]) {
    let lines: String = added.iter().map(|name| format!("{name},{depot},temperature\n")).collect();
    fs::write(network.path("fleet/sensors.csv"), format!("{SENSORS}{lines}")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

/// The same for `d3`, and then waits until that depot knows the last of them.
fn apply(network: &Network, added: &[&str]) {
    add(network, "d3", added);
    let from_the_future = json!([{"sensor": added.last(), "time": now() + 3_600_000, "value": 0}]);
    until("d3 knows the sensor", || {
        network
            .api("d3")
            .post("/api/v1/readings", &from_the_future)
            .unwrap()
            .to_string()
            .contains("ahead of the depot's clock")
    });
}

fn restore(network: &mut Network) {
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    network.await_ready("r1");
}

/// Only the superuser can give files away, so for any other it shows nothing.
#[test]
fn what_the_superuser_restores_belongs_to_the_owner_of_the_roots_keys() {
    let mut network = Network::start();
    succeeded(network.cli("r1", &["backup", "saved"]));
    let (data, tls) = (network.node("r1").data.clone(), network.node("r1").tls.clone());
    chown(&tls, Some(65_534), Some(65_534)).ok();
    restore(&mut network);
    let owner = |path: &Path| path.metadata().unwrap().uid();
    assert_eq!([data.join("group"), data.join("group/log.redb")].map(|path| owner(&path)), [owner(&tls); 2]);
}

fn readings_in_windows(network: &Network) -> f64 {
    let windows = network.api("r1").get("/api/v1/answers?query=readings&from=0").unwrap();
    windows["answers"][0]["rows"].as_array().unwrap().iter().map(|row| row["value"].as_f64().unwrap()).sum()
}

/// It would refuse such a layout from a hub that was merely behind.
#[test]
fn a_depot_takes_a_restored_roots_layout_though_it_lacks_a_sensor() {
    let mut network = Network::start();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.await_source("d3", "knows the sensor", |source| source["silent"].get("t4").is_some());

    restore(&mut network);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 2.0)), Some(2.0));
}

#[test]
fn a_sensor_that_is_added_after_a_restore_inherits_no_readings_of_a_forgotten_one() {
    let mut network = Network::start();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    let t4_logged_at = network.log("d3", "t4", 50.0);
    assert_eq!(network.await_value("total", t4_logged_at), Some(51.0));

    restore(&mut network);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 2.0)), Some(2.0));
    network.kill("d3");
    network.restart("d3");
    network.await_ready("d3");
    // The root gives it the number that t4 had.
    apply(&network, &["t5"]);
    assert_eq!(network.await_value("total", network.log("d3", "t3", 3.0)), Some(3.0));
    network.await_source("d3", "has never heard t5", |source| source["silent"].get("t5") == Some(&Value::Null));
    assert_eq!(network.await_value("total", network.log("d3", "t5", 400.0)), Some(403.0));

    apply(&network, &["t5", "t4"]);
    // It is brought back, so it starts afresh, and what it logged before has counted in its windows.
    assert_eq!(network.await_value("total", network.log("d3", "t3", 4.0)), Some(404.0));
    network.await_source("d3", "has not heard t4 since", |source| source["silent"].get("t4") == Some(&Value::Null));
    assert_eq!(readings_in_windows(&network), 6.0);
    assert_eq!(network.await_value("total", network.log("d3", "t4", 40.0)), Some(444.0));
    let root = network.api("r1");
    let units = root.get("/api/v1/units?query=total").unwrap();
    assert_eq!([0, 1, 2].map(|place| &units["units"][place]["sensor"]), ["t5", "t4", "t3"]);
    let history =
        root.get(&format!("/api/v1/history?sensor=t4&from={}&to={}&points=1", now() - 3_600_000, now())).unwrap();
    assert_eq!(history["points"][0]["max"], 50.0);
    let log = read_to_string(network.api("d3").stream("/api/v1/readings?sensor=t4").unwrap()).unwrap();
    assert!(log.lines().count() == 3 && log.contains(",50\n") && log.ends_with(",40\n"), "{log}");
}

#[test]
fn a_forgotten_sensor_misses_no_window_if_it_is_added_again_before_the_hubs_are_back() {
    let mut network = Network::start();
    network.await_value("total", network.log("d3", "t3", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.await_value("total", network.log("d3", "t4", 50.0));

    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    restore(&mut network);
    apply(&network, &["t5", "t4"]);
    let logged_at = network.log("d3", "t4", 60.0);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    assert_eq!(network.await_value("total", logged_at), Some(61.0));
    assert_eq!(readings_in_windows(&network), 3.0);
}

/// The root takes what `d1` says that it had from the dead hub's part, which never had `t4` in it, and which `d2` keeps alive.
#[test]
fn a_forgotten_sensor_that_is_added_again_is_not_subtracted_when_its_depot_moves() {
    let mut network = Network::start();
    network.log("d2", "t2", 10.0);
    network.await_value("total", network.log("d1", "t1", 1.0));
    succeeded(network.cli("r1", &["backup", "saved"]));
    add(&network, "d1", &["t4"]);
    network.await_source("d1", "knows the sensor", |source| source["fleet"] != 0);
    assert_eq!(network.await_value("total", network.log("d1", "t4", 50.0)), Some(61.0));

    restore(&mut network);
    assert_eq!(network.await_value("total", network.log("d1", "t1", 2.0)), Some(12.0));
    network.await_snapshot("d1 and d2 are at home", |all| [0, 1].iter().all(|&no| all["sources"][no]["hub"] == "h1"));
    network.pause("d1");
    ["d2", "h1"].into_iter().for_each(|node| network.kill(node));
    add(&network, "d1", &["t4"]);
    network.resume("d1");
    network.await_source("d1", "has moved", |source| source["hub"] == "h2");
    let logged_at = network.log("d1", "t4", 60.0);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    assert_eq!(network.await_value("total", 0), Some(72.0));
}

#[test]
fn a_sensors_history_is_asked_of_its_present_depot_after_a_restore_undoes_its_move() {
    let mut network = Network::start();
    add(&network, "d1", &["t4"]);
    network.await_source("d1", "knows the sensor", |source| source["fleet"] != 0);
    succeeded(network.cli("r1", &["backup", "saved"]));
    apply(&network, &["t4"]);
    network.await_value("total", network.log("d3", "t4", 50.0));

    restore(&mut network);
    network.await_value("total", network.log("d3", "t3", 1.0));
    let history = network.api("r1").get(&format!("/api/v1/history?sensor=t4&from={}", now() - 60_000)).unwrap();
    assert_eq!(history["depot"], "d1");
}

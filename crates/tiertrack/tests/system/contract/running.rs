//! `nodes.json`, and networks of unusual shapes.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::{list, start};
use crate::common::{Network, bare_client, now, write_fleet};

const TOTAL: &str = "[total]\nsql = 'SELECT sum(value) FROM latest'\nwithin = 0\n";

#[test]
fn nodes_json_has_every_field_and_each_node_needs_no_token_to_be_watched() {
    let network = Network::start();
    let listing: Value = serde_json::from_slice(&fs::read(network.path("network/nodes.json")).unwrap()).unwrap();
    assert!(listing["token"].is_string());
    let mut nodes = Vec::new();
    for node in list(&listing["nodes"]) {
        let text = |field: &str| node[field].as_str().unwrap_or_else(|| panic!("{node} lacks {field}"));
        assert!(node["pid"].is_u64() && Path::new(text("data")).is_absolute() && Path::new(text("data")).is_dir());
        assert!(node.get("listen").is_some_and(|listen| listen.is_string() || text("role") == "depot"), "{node}");
        assert!(list(&node["command"]).iter().all(Value::is_string));
        for path in ["/-/ready", "/metrics"] {
            bare_client().get(format!("{}{path}", text("http"))).send().unwrap().error_for_status().unwrap();
        }
        nodes.push(format!("{} {}", text("role"), text("name")));
    }
    nodes.sort();
    assert_eq!(nodes, ["depot d1", "depot d2", "depot d3", "hub h1", "hub h2", "root r1"]);
}

#[test]
fn one_sensor_under_one_hub_is_a_fleet_and_outlasts_that_hub() {
    let mut network = start("depot,hub\nd,h\n", "sensor,depot\ns,d\n", TOTAL);
    assert_eq!(network.await_value("total", network.log("d", "s", 1.0)), Some(1.0));
    network.wipe("h");
    let logged_at = network.log("d", "s", 2.0);
    network.restart("h");
    assert_eq!(network.await_value("total", logged_at), Some(2.0));
}

#[test]
fn a_fleet_may_start_with_no_queries() {
    let network = start("depot,hub\nd,h\n", "sensor,depot\ns,d\n", "");
    network.log("d", "s", 1.0);
    network.await_source("d", "is covered", |source| source["readings"] == 1);
    let total = serde_json::json!({"sql": "SELECT sum(value) FROM latest", "within": "0.5%"});
    network.api("r1").put("/api/v1/queries/total", &total).unwrap();
    assert!(network.await_value("total", now()).is_some_and(|total| (total - 1.0).abs() <= 0.005));
}

#[test]
fn five_roots_outlast_the_loss_of_two_disks() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "5"]);
    network.await_value("total", network.log("d1", "t1", 1.0));
    for (lost, value) in [(["r1", "r2"], 20.0), (["r3", "r4"], 30.0)] {
        lost.into_iter().for_each(|root| network.wipe(root));
        assert_eq!(network.await_value("total", network.log("d3", "t3", value)), Some(value + 1.0));
        lost.into_iter().for_each(|root| network.restart(root));
        lost.into_iter().for_each(|root| network.await_ready(root));
    }
}

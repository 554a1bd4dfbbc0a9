//! What a depot remembers of its gateways' messages, through restarts, moves and lost disks.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::measurements::{apply_mappings, values};
use super::{logged, post};
use crate::common::{Network, SENSORS, bare_client, eventually, now, succeeded, write_fleet};

const MAPPINGS: &str =
    "door = { webhook = true, time = 'at', time_may_repeat = true, values = [{ path = 'v', sensor = 'door1' }] }
    lora = { preset = 'chirpstack', values = [{ path = 'object.t', sensor = 't1' }] }
    untimed = { webhook = true, values = [{ path = 'v', sensor = 't1' }] }";

fn start() -> Network {
    let write = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
    };
    Network::start_with(write, &["--no-sensors"])
}

/// Sends it until the depot has judged it, as a gateway does, and returns the status.
fn deliver(network: &Network, depot: &str, path: &str, key: Option<&str>, body: &str) -> u16 {
    eventually("the depot judges the request", || {
        let request = bare_client().post(format!("{}{path}", network.node(depot).http)).bearer_auth(&network.token);
        let request = key.into_iter().fold(request, |request, key| request.header("idempotency-key", key));
        Some(request.body(body.to_owned()).send().ok()?.status().as_u16()).filter(|it| ![401, 503].contains(it))
    })
}

fn write(network: &Network, depot: &str, line: &str) -> u16 {
    deliver(network, depot, "/write", None, line)
}

fn hook(network: &Network, name: &str, message: Value) -> Value {
    eventually("the depot takes it", || network.api("d1").post(&format!("/api/v1/webhooks/{name}"), &message).ok())
}

fn await_copy(network: &Network) {
    let time = now();
    network.await_source("d1", "is copied", |source| source["copied_to"].as_i64() > Some(time));
}

/// Gives `t1` to its temperature, and waits until the roots have that.
fn claim(network: &Network) {
    assert_eq!(write(network, "d1", "temperature,sensor=t1 value=4"), 204);
    let file = network.node("d1").data.join("series");
    eventually("the roots have the claim", || {
        (!fs::read_to_string(&file).ok()?.lines().last()?.contains(r#""told":null"#)).then_some(())
    });
    await_copy(network);
}

fn lose_disk(network: &mut Network) {
    await_copy(network);
    network.wipe("d1");
    network.restart("d1");
}

fn apply_move(network: &Network) {
    fs::write(network.path("fleet/sensors.csv"), SENSORS.replace("t1,d1", "t1,d2")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

fn move_t1_to_d2(network: &Network) {
    let before = network.await_source("d2", "has reported", |source| source["fleet"].is_u64())["fleet"].as_u64();
    apply_move(network);
    network.await_source("d2", "has the fleet", |source| source["fleet"].as_u64() > before);
}

fn humidity_then_temperature(network: &Network, depot: &str) -> [u16; 2] {
    ["humidity,sensor=t1 value=55", "temperature,sensor=t1 value=5"].map(|line| write(network, depot, line))
}

#[test]
fn a_sensor_keeps_its_series_through_a_lost_disk_and_a_move() {
    let mut network = start();
    claim(&network);
    lose_disk(&mut network);
    assert_eq!(humidity_then_temperature(&network, "d1"), [400, 204]);
    move_t1_to_d2(&network);
    assert_eq!(humidity_then_temperature(&network, "d2"), [400, 204]);
}

#[test]
#[should_panic(expected = "the humidity has the sensor")]
fn known_issue_another_series_can_take_a_sensor_whose_first_never_reached_the_roots() {
    let mut network = start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    assert_eq!(write(&network, "d1", "temperature,sensor=t1 value=4"), 204);
    network.kill("d1");
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    move_t1_to_d2(&network);
    assert_eq!(humidity_then_temperature(&network, "d2"), [400, 204], "the humidity has the sensor");
}

#[test]
#[should_panic(expected = "the field is lost")]
fn known_issue_a_moved_sensors_field_is_unused_at_a_depot_that_has_not_heard_of_the_move() {
    let mut network = start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    apply_move(&network);
    assert_eq!(write(&network, "d2", "modbus t2=4,t1=12"), 204);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    eventually("d2 has the sensor", || (write(&network, "d2", "modbus t1=13") == 204).then_some(()));
    let time = now();
    let is_settled = |source: &Value| source["covered_to"].as_i64() > Some(time) && source["pending"] == 0;
    assert_eq!(network.await_source("d2", "has settled", is_settled)["readings"], 3, "the field is lost");
}

#[test]
fn a_change_back_under_one_time_counts_after_a_lost_disk() {
    let (mut network, at) = (start(), now());
    for value in [1, 0] {
        assert_eq!(hook(&network, "door", json!({"at": at, "v": value}))["accepted"], 1);
    }
    lose_disk(&mut network);
    for (value, outcome) in [(0, "duplicate"), (1, "accepted"), (1, "duplicate"), (0, "accepted")] {
        assert_eq!(hook(&network, "door", json!({"at": at, "v": value}))[outcome], 1, "{value} is {outcome}");
    }
}

#[test]
fn changes_under_one_time_are_all_kept_while_the_depots_clock_may_be_slow() {
    let mut network = start();
    network.log("d1", "door1", 1.0);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    let at = now() + 300_000;
    for value in [1, 0, 0, 1, 2] {
        let receipt = hook(&network, "door", json!({"at": at, "v": value}));
        assert_eq!(receipt["pending"], 1, "{receipt}");
    }
}

#[test]
fn a_frame_that_is_delivered_twice_counts_once_after_a_restart_too() {
    let (mut network, start) = (start(), now() - 3_600_000);
    let accepted = |network: &Network, count: u32, second: i64| {
        let heard = json!([{"nsTime": start + 1000 * second}]);
        let uplink = json!({"rxInfo": heard, "fCnt": count, "fPort": 1, "data": "AAE=", "object": {"t": 4}});
        hook(network, "lora", uplink)["accepted"] == 1
    };
    assert_eq!([(7, 0), (7, 3), (8, 4)].map(|(count, at)| accepted(&network, count, at)), [true, false, true]);
    network.restart("d1");
    assert_eq!([(7, 6), (7, 600)].map(|(count, at)| accepted(&network, count, at)), [false, true]);
    assert_eq!(logged(&network).len(), 3);
}

#[test]
#[should_panic(expected = "the repeat counts")]
fn known_issue_a_request_with_a_key_counts_again_after_a_lost_disk() {
    let mut network = start();
    assert_eq!(deliver(&network, "d1", "/write", Some("k"), "t1 value=1"), 204);
    lose_disk(&mut network);
    assert_eq!(deliver(&network, "d1", "/write", Some("k"), "t1 value=1"), 204);
    await_copy(&network);
    assert_eq!(network.await_source("d1", "is listed", |_| true)["readings"], 1, "the repeat counts");
}

#[test]
fn a_request_with_a_key_counts_once_though_its_mapping_has_since_gained_a_time() {
    let network = start();
    let (bearer, body) = (format!("Bearer {}", network.token), json!({"at": now() - 60_000, "v": 1}).to_string());
    let send = |key| {
        let headers = [("authorization", &*bearer), ("idempotency-key", key)];
        assert_eq!(post(&network, "/api/v1/webhooks/untimed", &headers, body.as_bytes()).0, 200);
    };
    send("first");
    apply_mappings(&network, &MAPPINGS.replace("untimed = {", "untimed = { time = 'at',"));
    send("first");
    assert_eq!(values(&network), ["t1=1"]);
}

//! What earlier releases remembered of messages in files beside the log is carried over.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::{env, fs};

use rumqttc::{Packet, Publish, QoS};
use serde_json::{Value, json};

use super::network::{OPTIONS, Upgrade};
use super::recording::save;
use super::{DEPOTS, Expected, HUBS, ROOTS, samples_folder};
use crate::common::{Network, SENSORS, now, succeeded, until, write_fleet};
use crate::depot::gateways_memory::{deliver, uplink};
use crate::depot::logged;
use crate::depot::with_mosquitto::stand_in::{accept_session, await_acknowledgement, send_packet, stand_in_for_broker};

const MAPPINGS: &str =
    "door = { webhook = true, time = 'at', time_may_repeat = true, values = [{ path = 'v', sensor = 'door1' }] }
    lora = { preset = 'chirpstack', values = [{ path = 'object.t', sensor = 'meter' }] }
    pulse = { topic = 'pulse', values = [{ path = '', sensor = 'pulse' }] }
    any = { webhook = true, values = [{ path = 'v', sensor = 'new', known_only = true }] }";
const MORE_SENSORS: &str = "meter,d1,meter\npulse,d1,meter\nprobe,d1,meter\n";
const SIDE_FILES: [&str; 5] =
    ["changed-values", "frames", "idempotency-keys.searched", "mqtt-unacknowledged", "strangers"];

fn sample() -> PathBuf {
    samples_folder().join("0.5.0/messages")
}

fn hook(network: &Network, mapping: &str, body: Value) {
    assert_eq!(deliver(network, "d1", &format!("/api/v1/webhooks/{mapping}"), None, &body.to_string()), 200);
}

/// One message of each kind that only the depot's memory tells from its repeat.
fn send_each(network: &Network, broker: &TcpListener, time: i64, is_repeat: bool) {
    assert_eq!(deliver(network, "d1", "/api/v1/readings", Some("key"), r#"[{"sensor": "t1", "value": 1}]"#), 200);
    hook(network, "lora", uplink(7, time + 2000 * i64::from(is_repeat), 2));
    hook(network, "door", json!({"at": time, "v": 4}));
    let mut stream = accept_session(broker, &mut Vec::new());
    let message = Publish { pkid: 1, dup: is_repeat, ..Publish::new("pulse", QoS::AtLeastOnce, "5") };
    send_packet(&mut stream, Packet::Publish(message));
    await_acknowledgement(&mut stream);
}

#[test]
#[ignore = "it makes the sample, with the program that `EARLIER_PROGRAM` names"]
fn record_what_a_depot_remembers_of_messages() {
    let write = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("sensors.csv"), [SENSORS, MORE_SENSORS].concat()).unwrap();
        fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
    };
    let mut network = Network::start_program(&env::var("EARLIER_PROGRAM").unwrap(), write, &OPTIONS);
    network.await_value("total", now());
    let broker = stand_in_for_broker(&mut network);
    HUBS.into_iter().for_each(|hub| network.kill(hub));
    fs::write(network.path("fleet/sensors.csv"), [SENSORS, MORE_SENSORS, "new,d1,meter\n"].concat()).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let time = now() + 3000;
    until("the sensor is there", || now() > time);

    (6..8).for_each(|value| hook(&network, "any", json!({"v": value})));
    assert_eq!(deliver(&network, "d1", "/write", None, "temperature,sensor=probe value=8"), 204);
    hook(&network, "door", json!({"at": time, "v": 3}));
    send_each(&network, &broker, time, false);
    let (token, answers) = (network.token.clone(), Value::Null);
    save(&mut network, &Expected { time, token, answers, replies: vec![], logs: vec![], values: vec![] }, &sample());
}

#[test]
fn messages_that_release_0_5_had_taken_or_kept_count_once_after_the_upgrade() {
    let mut upgrade = Upgrade::of(&sample());
    let folder = upgrade.network.node("d1").data.clone();
    assert_eq!(SIDE_FILES.map(|name| folder.join(name).exists()), [true; 5]);
    let broker = TcpListener::bind("127.0.0.1:0").unwrap();
    upgrade.network.node_mut("d1").command.push(format!("--mqtt={}", broker.local_addr().unwrap()));
    upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());

    let network = &upgrade.network;
    until("the files have been taken up", || !SIDE_FILES.iter().any(|name| folder.join(name).exists()));
    send_each(network, &broker, upgrade.expected.time, true);
    assert_eq!(deliver(network, "d1", "/write", None, "humidity,sensor=probe value=9"), 400);
    until("the kept ones are logged", || {
        logged(network).iter().any(|row| row.starts_with("new,") && row.ends_with('7'))
    });
    let without_time = |row: &String| row.split(',').step_by(2).collect::<Vec<_>>().join("=");
    let mut found = Vec::from_iter(logged(network).iter().map(without_time));
    found.sort();
    assert_eq!(found, ["door1=3", "door1=4", "meter=2", "new=6", "new=7", "probe=8", "pulse=5", "t1=1"]);
}

#[test]
fn a_key_that_release_0_4_had_taken_counts_once_after_the_upgrade() {
    let mut upgrade = Upgrade::of(&samples_folder().join("0.4.0/network"));
    upgrade.start(&[&ROOTS[..], &HUBS, &DEPOTS].concat());
    let network = &upgrade.network;
    network.await_ready("d1");
    let count = || logged(network).iter().filter(|row| row.starts_with("door1,")).count();
    let before = count();
    for (key, added) in [("first", 0), ("second", 1)] {
        assert_eq!(deliver(network, "d1", "/write", Some(key), "door1 value=0"), 204);
        assert_eq!(count(), before + added, "{key}");
    }
}

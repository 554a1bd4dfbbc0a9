//! A depot subscribed to a real broker.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use rumqttc::{Connect, Packet, Publish, QoS};
use rustls::server::WebPkiClientVerifier;
use serde_json::json;
use tiertrack::client::Client;
use tokio_util::bytes::BytesMut;

use super::{export, logged, reading};
use crate::common::wrong_clock::unset;
use crate::common::{Network, SENSORS, eventually, now, succeeded, tiertrack, until, write_fleet};
use crate::corrections::await_fleet;
use crate::mappings::{chirpstack, write_mapped_fleet};

/// Some time in the past.
const T: i64 = 1_700_000_000_000;

struct Mosquitto {
    process: Child,
    /// A publisher's connection.
    stream: TcpStream,
    sent: u16,
}

impl Mosquitto {
    /// Starts a broker, and restarts `d1` as its subscriber. With `tls`, that is over TLS.
    fn start(network: &mut Network, tls: bool) -> Mosquitto {
        Mosquitto::start_with(network, tls, "")
    }

    fn start_with(network: &mut Network, tls: bool, more_settings: &str) -> Mosquitto {
        let [plain, secure] = [(); 2].map(|()| crate::common::free_address().port());
        let (config, cert, key) =
            (network.path("mosquitto.conf"), network.path("broker.pem"), network.path("broker.key"));
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(&cert, made.cert.pem()).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        let (cert, key) = (cert.display(), key.display());
        // Started as root, it would otherwise become a user that cannot read these files.
        let settings = format!(
            "user root\nallow_anonymous true\nmax_queued_messages 0\nlistener {plain} 127.0.0.1\n\
             listener {secure} 127.0.0.1\ncertfile {cert}\nkeyfile {key}\n"
        );
        fs::write(&config, more_settings.to_owned() + &settings).unwrap();
        let process = Command::new("mosquitto").arg("-c").arg(config).stderr(Stdio::null()).spawn();
        let process = process.expect("mosquitto is not installed, or not on the PATH");
        let stream = eventually("mosquitto listens", || TcpStream::connect(("127.0.0.1", plain)).ok());
        let mut broker = Mosquitto { process, stream, sent: 0 };
        broker.send(Packet::Connect(Connect { keep_alive: 0, ..Connect::new("publisher") }));

        let command = &mut network.node_mut("d1").command;
        command.push(format!("--mqtt=127.0.0.1:{}", if tls { secure } else { plain }));
        command.extend(tls.then(|| format!("--mqtt-ca={cert}")));
        network.restart("d1");
        await_subscription(network);
        broker
    }

    fn publish(&mut self, topic: &str, payload: impl ToString) {
        self.sent += 1;
        self.send(Packet::Publish(Publish {
            pkid: self.sent,
            ..Publish::new(topic, QoS::AtLeastOnce, payload.to_string())
        }));
    }

    fn send(&mut self, packet: Packet) {
        let mut bytes = BytesMut::new();
        packet.write(&mut bytes, usize::MAX).unwrap();
        self.stream.write_all(&bytes).unwrap();
    }
}

impl Drop for Mosquitto {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn await_subscription(network: &Network) {
    network.await_ready("d1");
    until("the depot has subscribed", || network.metrics("d1").contains("tiertrack_depot_mqtt_connected 1"));
}

#[test]
fn killing_the_depot_loses_nothing_and_counts_nothing_twice() {
    const COUNT: i64 = 12_000;
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let start = now() - 100_000;
    thread::scope(|scope| {
        scope.spawn(|| {
            for n in 0..COUNT {
                broker.publish("readings/site/t1", json!({ "time": start + n, "value": n }));
                thread::sleep(Duration::from_micros(500));
            }
        });
        for _ in 0..4 {
            network.restart("d1");
            await_subscription(&network);
        }
    });
    network.await_source("d1", "has every reading covered", |source| source["readings"] == COUNT);
    assert!(logged(&network).into_iter().eq((0..COUNT).map(|n| format!("t1,{},{n}", start + n))));
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

#[test]
fn a_message_that_could_not_be_synced_is_not_acknowledged() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    network.limit_file_size("d1", Some(0));
    broker.publish("readings/t1", json!({ "time": T + 5, "value": 1 }));
    until("the depot has failed to log it", || !network.metrics("d1").contains("log_failures_total 0"));
    network.restart("d1");
    network.await_ready("d1");
    until("it has come again", || logged(&network) == [format!("t1,{},1", T + 5)]);
}

#[test]
fn a_backlog_that_is_too_wide_for_one_batch_is_logged_in_parts() {
    // Each sensor may make an entry for each of the 2,500 windows, and a batch may make a million.
    let write = |folder: &std::path::Path| {
        write_fleet(folder);
        let others = String::from_iter((0..500).map(|no| format!("other{no},d1,temperature\n")));
        fs::write(folder.join("sensors.csv"), SENSORS.to_owned() + &others).unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let sql = "SELECT sensor, max(value) FROM readings GROUP BY sensor";
    network.api("r1").put("/api/v1/queries/p", &json!({"sql": sql, "every": "15m", "within": 0.1})).unwrap();
    let mut broker = Mosquitto::start(&mut network, false);
    // A token that was made after the query comes in the same config as it, or a later one.
    let made = network.api("r1").post("/api/v1/tokens", &json!({"name": "later", "role": "view"})).unwrap();
    let later = Client::new(&network.node("d1").http, made["token"].as_str().unwrap());
    until("the depot has the query", || later.get("/api/v1/mqtt/unusable").is_ok());
    let readings = Vec::from_iter((0..2500).map(|n| json!({"time": T + n * 900_000, "value": 4})));
    broker.publish("readings/t1", json!(readings));
    until("it is dealt with", || network.metrics("d1").contains("mqtt_messages_total 1"));
    assert_eq!(logged(&network).len(), 2500);
    let log = export(&network, "");
    let log_times = BTreeSet::from_iter(log.lines().skip(1).map(|row| row.split(',').next()));
    assert!(log_times.len() > 1, "it was logged as one batch");
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

#[test]
fn a_message_is_acknowledged_once_it_is_logged_though_its_dead_letter_cannot_be_written_yet() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let obstacle = network.node("d1").data.join("unusable.jsonl");
    fs::create_dir(&obstacle).unwrap();
    broker.publish("readings/gateway", json!([reading("t1", T, 1), reading("t2", T, 1)]));
    until("it is dealt with", || network.metrics("d1").contains("mqtt_messages_total 1"));
    fs::remove_dir(obstacle).unwrap();
    until("its dead letter is kept", || network.api("d1").get("/api/v1/mqtt/unusable").unwrap() != json!([]));
    assert!(network.metrics("d1").contains("mqtt_messages_total 1"));
}

#[test]
fn another_client_that_keeps_taking_the_depots_session_is_reported() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let address = broker.stream.peer_addr().unwrap();
    for _ in 0..3 {
        await_subscription(&network);
        broker.stream = TcpStream::connect(address).unwrap();
        broker.send(Packet::Connect(Connect { keep_alive: 0, clean_session: false, ..Connect::new("tiertrack-d1") }));
        // It ends when the depot takes the session back.
        drop(std::io::copy(&mut broker.stream, &mut std::io::sink()));
    }
    network.await_source("d1", "says so", |source| source["rejecting"] == json!(["shared_session"]));
}

#[test]
fn a_broker_that_has_lost_the_session_raises_an_alarm_and_a_first_session_does_not() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    network.restart("d1");
    await_subscription(&network);
    assert_eq!(network.api("d1").get("/api/v1/rejections").unwrap()["reasons"], json!([]));

    network.kill("d1");
    broker.process.kill().and_then(|()| broker.process.wait()).unwrap();
    let mut command = Command::new("mosquitto");
    broker.process = command.arg("-c").arg(network.path("mosquitto.conf")).stderr(Stdio::null()).spawn().unwrap();
    network.restart("d1");
    network.await_source("d1", "says so", |source| source["rejecting"] == json!(["lost_session"]));
    let letters = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert!(letters[0]["reason"].as_str().unwrap().contains("lost this depot's session"), "{letters}");
}

#[test]
fn unusable_messages_are_counted_and_kept_and_block_nothing() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, true);
    broker.publish("readings/t1", "warm");
    broker.publish("readings/t1", json!({ "value": 1 }));
    broker.publish("readings/t1", "x".repeat(1 << 20));
    broker.publish("readings/gateway", json!([reading("door1", T + 5, 1), reading("t2", T + 5, 1)]));
    broker.publish("other/t1", json!({ "time": T + 6, "value": 1 }));
    broker.publish("readings/t1", json!({ "time": T + 7, "value": 2 }));
    until("all five are dealt with", || network.metrics("d1").contains("mqtt_messages_total 5"));
    assert!(network.metrics("d1").contains("mqtt_unusable_total 4"));
    assert_eq!(logged(&network), [format!("door1,{},1", T + 5), format!("t1,{},2", T + 7)]);

    network.restart("d1");
    network.await_ready("d1");
    let kept = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert_eq!((&kept[0]["topic"], &kept[0]["payload"]), (&json!("readings/t1"), &json!("warm")));
    for (index, reason) in ["JSON", "the time is missing", "over 128 KiB", "no such sensor"].into_iter().enumerate() {
        assert!(kept[index]["reason"].as_str().unwrap().contains(reason), "{kept}");
    }
}

#[test]
fn a_broker_that_wants_a_certificate_and_speaks_only_tls_1_2_is_shown_one() {
    let mut network = Network::start();
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (cert, key) = (network.path("depot.pem"), network.path("depot.key"));
    fs::write(&cert, made.cert.pem()).and_then(|()| fs::write(&key, made.signing_key.serialize_pem())).unwrap();
    let mut trusted = rustls::RootCertStore::empty();
    trusted.add(made.cert.der().clone()).unwrap();
    #[expect(deprecated, reason = "the program itself uses ring")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(trusted.into(), provider.clone()).build().unwrap();
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS12])
        .and_then(|it| {
            it.with_client_cert_verifier(verifier)
                .with_single_cert(vec![made.cert.der().clone()], made.signing_key.into())
        });

    let options =
        [("ca", &cert), ("cert", &cert), ("key", &key)].map(|(name, file)| format!("--mqtt-{name}={}", file.display()));
    network.node_mut("d1").command.extend(options);
    let socket = stand_in_for_broker(&mut network).accept().unwrap().0;
    let mut stream = rustls::StreamOwned::new(rustls::ServerConnection::new(config.unwrap().into()).unwrap(), socket);
    assert!(matches!(next_packet(&mut stream), Some(Packet::Connect(_))));
    assert!(stream.conn.peer_certificates().is_some());
}

/// It is over TLS, with a certificate that is valid from 1975.
#[test]
fn a_depot_that_boots_in_1970_loses_nothing_that_its_broker_kept() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, true);
    network.kill("d1");
    let start = now();
    (0..50).for_each(|n| broker.publish("readings/t1", json!({ "time": start + n, "value": n })));
    network.restart_with_clock("d1", unset());
    network.await_source("d1", "has every reading covered", |source| source["readings"] == 50);
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// A clock that stood still while the machine was off fits the log, so a depot that is cut off cannot rule that out.
#[test]
fn a_reading_from_the_future_blocks_nothing_and_is_judged_once_the_root_confirms_the_time() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now();
    broker.publish("readings/door1", json!({ "time": time + 3_600_000, "value": 1 }));
    broker.publish("readings/t1", json!({ "time": time, "value": 1 }));
    until("the true one is logged", || logged(&network) == [format!("t1,{time},1")]);
    assert!(network.metrics("d1").contains("mqtt_unusable_total 0"));
    network.restart("d1");
    await_subscription(&network);
    network.restart("h1");
    until("the false one is set aside", || network.metrics("d1").contains("mqtt_unusable_total 1"));
    assert_eq!(logged(&network), [format!("t1,{time},1")]);
}

#[test]
fn a_spool_that_cannot_be_emptied_does_not_end_the_session_in_which_messages_were_logged() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    broker.publish("readings/door1", json!({ "time": now() + 3_600_000, "value": 1 }));
    until("it is spooled", || network.metrics("d1").contains("mqtt_messages_total 1"));
    let (spool, away) = (network.node("d1").data.join("spool"), network.path("spool"));
    fs::rename(&spool, &away).and_then(|()| fs::create_dir(&spool)).unwrap();
    network.restart("h1");
    for count in 1..=3 {
        broker.publish("readings/t1", json!({ "time": T + count, "value": 1 }));
        network.await_source("d1", "has it covered", |source| source["readings"] == count);
    }
    assert!(network.metrics("d1").contains("mqtt_messages_total 4"));
    fs::remove_dir(&spool).and_then(|()| fs::rename(&away, &spool)).unwrap();
    until("the spool is emptied", || network.metrics("d1").contains("mqtt_unusable_total 1"));
}

/// The sensors are right, and the depot's clock is corrected while it is still cut off.
#[test]
fn readings_that_a_slow_clock_took_for_early_are_logged_before_later_ones() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now() + 600_000;
    (0..3).for_each(|n| broker.publish("readings/t1", json!({ "time": time + n, "value": n })));
    until("they are spooled", || network.metrics("d1").contains("mqtt_messages_total 3"));
    assert!(logged(&network).is_empty());
    network.restart_with_clock("d1", 600_000);
    await_subscription(&network);
    broker.publish("readings/t1", json!({ "time": time + 3, "value": 3 }));
    until("all are logged", || logged(&network).into_iter().eq((0..4).map(|n| format!("t1,{},{n}", time + n))));
}

/// The gateway's clock was fast for a while, and the depot stays cut off until the first of those times has come.
#[test]
fn no_reading_leaves_the_spool_before_its_time_and_shuts_out_a_true_one() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now() + 600_000;
    for (time, value) in [(time, 1), (time + 60_000, 3)] {
        broker.publish("readings/t1", json!({ "time": time, "value": value }));
    }
    until("they are spooled", || network.metrics("d1").contains("mqtt_messages_total 2"));
    network.restart_with_clock("d1", 600_000);
    await_subscription(&network);
    until("the first is logged", || !logged(&network).is_empty());
    broker.publish("readings/t1", json!({ "time": time + 1, "value": 2 }));
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("it is dealt with", || logged_values(&network).contains(&2) || letters() != json!([]));
    assert_eq!(letters(), json!([]));
}

#[test]
fn mappings_that_are_applied_while_it_runs_bring_their_topics_and_take_them_away() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let state = |value: i64| json!({"temperature": value, "linkquality": 99}).to_string();
    broker.send(Packet::Publish(Publish {
        retain: true,
        ..Publish::new("zigbee2mqtt/fridge", QoS::AtMostOnce, state(-1))
    }));
    write_mapped_fleet(&network.path("fleet"));
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    until("the depot has subscribed, and has logged an uplink once", || {
        broker.publish("application/17c8/device/0101010101010101/event/up", chirpstack("up"));
        logged(&network) == ["freezer7/temperature,1767582000123,-18.7"]
    });

    // A burst with no times, at QoS 0, as Zigbee2MQTT sends by default.
    broker.publish("zigbee2mqtt/bridge/state", "online");
    (0..200).for_each(|n| broker.send(Packet::Publish(Publish::new("zigbee2mqtt/fridge", QoS::AtMostOnce, state(n)))));
    network.await_source("d1", "has every reading covered", |source| source["readings"] == 201);
    let values =
        logged(&network).into_iter().skip(1).map(|row| row.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert!(values.eq(0..200));

    fs::write(
        network.path("fleet/mappings.toml"),
        "own = { topic = 'own', values = [{ path = '', sensor = 'fridge/temperature' }] }",
    )
    .unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let mut await_own = |value: &str| {
        until("the new mapping is in use", || {
            broker.publish("zigbee2mqtt/other", if value == "8" { "not for the depot" } else { "{\"a\": 1}" });
            broker.publish("own", value);
            logged(&network).last().unwrap().ends_with(&format!(",{value}"))
        });
        network.api("d1").get("/api/v1/mqtt/unusable").unwrap().to_string()
    };
    await_own("7");
    assert!(!await_own("8").contains("not for the depot"));
}

#[test]
fn killing_the_depot_loses_no_mapped_uplink_and_counts_none_twice() {
    const COUNT: i64 = 3000;
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let (start, mut uplink) = (now() - 100_000, chirpstack("up"));
    thread::scope(|scope| {
        scope.spawn(|| {
            for n in 0..COUNT {
                (uplink["time"], uplink["object"]["temperature"]) =
                    (tiertrack::utc::rfc3339(start + n).into(), n.into());
                broker.publish("application/17c8/device/0101010101010101/event/up", &uplink);
                thread::sleep(Duration::from_millis(2));
            }
        });
        for _ in 0..3 {
            network.restart("d1");
            await_subscription(&network);
        }
    });
    network.await_source("d1", "has every reading covered", |source| source["readings"] == COUNT);
    assert!(logged(&network).into_iter().eq((0..COUNT).map(|n| format!("freezer7/temperature,{},{n}", start + n))));
}

/// The spare connects under the depot's name while that is down, and acknowledges a message.
/// A spare with no link, and the depot itself restarting in an outage, have the same bytes and hear the same.
#[test]
fn what_a_spare_machine_takes_while_the_depot_is_off_counts_once_when_its_dump_is_posted() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["d1", "h1", "h2"].into_iter().for_each(|node| network.kill(node));
    let (own, shelf, spare) = (network.node("d1").data.clone(), network.path("shelf"), network.path("spare"));
    assert!(Command::new("cp").arg("-a").args([&own, &shelf]).status().unwrap().success());
    network.restart("d1");
    broker.publish("readings/t1", json!({ "time": T, "value": 1 }));
    network.await_ready("d1");
    until("the spare has taken it", || network.metrics("d1").contains("mqtt_messages_total 1"));
    // Its acknowledgement goes before it takes another.
    broker.publish("readings/door1", json!({ "time": T, "value": 0 }));
    until("it has taken another", || network.metrics("d1").contains("mqtt_messages_total 2"));
    network.kill("d1");
    fs::rename(&own, &spare).and_then(|()| fs::rename(&shelf, &own)).unwrap();

    ["h1", "h2", "d1"].into_iter().for_each(|node| network.restart(node));
    await_subscription(&network);
    broker.publish("readings/door1", json!({ "time": T + 1, "value": 2 }));
    until("the next is logged", || logged_values(&network).contains(&2));
    assert!(!logged_values(&network).contains(&1), "the broker has forgotten it");

    let dump = succeeded(tiertrack(["log", "dump", spare.to_str().unwrap()]));
    let rows = dump.lines().map(|row| Vec::from_iter(row.split(','))).filter(|row| row[1] == "t1");
    let batch =
        json!(Vec::from_iter(rows.map(|row| reading(row[1], row[2].parse().unwrap(), row[3].parse::<f64>().unwrap()))));
    let accepted = [(); 2].map(|()| network.api("d1").post("/api/v1/readings", &batch).unwrap()["accepted"].take());
    assert_eq!(accepted, [1, 0]);
}

/// They are more than one part of the spool holds.
#[test]
fn many_readings_from_the_future_hold_up_no_message() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let ahead = now() + 3_600_000;
    for part in 0..90 {
        let readings = (0..3000).map(|n| json!({ "time": ahead + part * 3000 + n, "value": 1 }));
        broker.publish("readings/door1", json!(Vec::from_iter(readings)));
    }
    broker.publish("readings/t1", json!({ "time": T, "value": 1 }));
    let has_given_up = || fs::read_to_string(&network.node("d1").log).unwrap().contains("stay with the broker");
    until("it has taken all that it will", || has_given_up() || !logged(&network).is_empty());
    assert_eq!(logged(&network).len(), 1, "a true reading is left with the broker");
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    until("all are logged", || network.metrics("d1").contains("readings_accepted_total 270000"));
}

#[test]
fn the_spool_does_not_overtake_the_rest_of_a_message_that_could_not_be_logged() {
    let mut network = Network::start();
    let filler = (0..3000).map(|n| reading("door1", T + n, n * 7919 % 1000)).collect::<serde_json::Value>();
    network.api("d1").post(super::READINGS, &filler).unwrap();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    network.limit_file_size("d1", Some(4096));
    broker.publish("readings/t1", json!([{"time": T, "value": 1}, {"time": now() + 3_600_000, "value": 2}]));
    until("the depot has failed to log it", || !network.metrics("d1").contains("log_failures_total 0"));
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    until("it has come again", || network.metrics("d1").contains("mqtt_messages_total 1"));
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// Applies the network's fleet folder, and waits until `d1` and `d2` have heard.
fn apply(network: &Network) {
    let said = succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let version = said.split_whitespace().last().unwrap().parse().unwrap();
    ["d1", "d2"].into_iter().for_each(|depot| drop(await_fleet(network, depot, version)));
}

fn restore(network: &mut Network) {
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    network.await_ready("r1");
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
}

/// The root is restored from before a sensor was added, when the fleet had these mappings.
fn publish_after_a_restore(old_mappings: Option<&str>) {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    if let Some(text) = old_mappings {
        fs::write(network.path("fleet/mappings.toml"), text).unwrap();
        apply(&network);
    }
    succeeded(network.cli("r1", &["backup", "saved"]));
    write_mapped_fleet(&network.path("fleet"));
    let sensors = network.path("fleet/sensors.csv");
    fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + "new/temperature,d1,temperature\n").unwrap();
    apply(&network);
    until("it is logged", || {
        broker.publish("zigbee2mqtt/new", json!({"temperature": 0, "last_seen": T}));
        !logged(&network).is_empty()
    });
    restore(&mut network);
    broker.publish("zigbee2mqtt/new", json!({"temperature": 1, "last_seen": T + 1}));
    let is_rejecting = |source: &serde_json::Value| source["rejecting"].to_string().contains("retired_sensor");
    network.await_source("d1", "says that they wait", is_rejecting);
    network.restart("d1");
    (2..600).for_each(|value| broker.publish("zigbee2mqtt/new", json!({ "temperature": value })));
    broker.publish("readings/last", "not JSON");
    await_subscription(&network);
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("all have come", || letters().to_string().contains("readings/last"));
    assert_eq!(letters().as_array().unwrap().len(), 1, "{}", letters());

    apply(&network);
    broker.publish("zigbee2mqtt/new", json!({"temperature": 600}));
    network.await_source("d1", "has them all covered", |source| source["readings"] == 601);
    let values = logged(&network).into_iter().map(|line| line.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert!(values.eq(0..=600));
}

#[test]
fn readings_of_a_sensor_that_restored_roots_lack_count_once_the_fleet_is_applied_again() {
    publish_after_a_restore(None);
}

#[test]
fn so_do_those_of_a_mapping_that_restored_roots_lack() {
    publish_after_a_restore(Some(""));
}

#[test]
fn so_do_those_that_the_restored_roots_mapping_does_not_find() {
    let old = r#"[old]
        topic = "zigbee2mqtt/+device"
        values = [{ path = "humidity", sensor = "{device}/humidity" }]"#;
    publish_after_a_restore(Some(old));
}

#[test]
fn they_do_not_also_count_under_the_name_that_the_restored_roots_mapping_gives_them() {
    let old = r#"[old]
        topic = "zigbee2mqtt/+device"
        values = [{ path = "temperature", sensor = "fridge/temperature" }]"#;
    publish_after_a_restore(Some(old));
}

#[test]
fn a_reading_from_the_future_does_not_cost_those_that_wait_behind_it_after_a_restore() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    succeeded(network.cli("r1", &["backup", "saved"]));
    let sensors = network.path("fleet/sensors.csv");
    fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + "new/temperature,d1,temperature\n").unwrap();
    apply(&network);
    until("it is logged", || {
        broker.publish("zigbee2mqtt/new", json!({"temperature": 0, "last_seen": T}));
        !logged(&network).is_empty()
    });
    restore(&mut network);
    let start = now();
    broker.publish("zigbee2mqtt/new", json!({"temperature": 99, "last_seen": start + 80_000}));
    (1..=3).for_each(|it| broker.publish("zigbee2mqtt/new", json!({"temperature": it, "last_seen": start + it})));
    // By then it is less than a minute ahead.
    std::thread::sleep(std::time::Duration::from_secs(22));
    apply(&network);
    until("those that waited are logged", || logged(&network).len() > 1);
    let values = logged(&network).into_iter().map(|line| line.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert_eq!(Vec::from_iter(values), [0, 1, 2, 3]);
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap().as_array().unwrap().len(), 1);
}

/// Publishes a sensor's readings at these times while it waits for the fleet and the depot's clock is in doubt. Returns the network
/// once the clock has been confirmed.
fn wait_in_doubt_after_a_restore(times: impl FnOnce() -> Vec<i64>) -> (Network, Mosquitto) {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    succeeded(network.cli("r1", &["backup", "saved"]));
    let sensors = network.path("fleet/sensors.csv");
    fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + "new,d1,temperature\n").unwrap();
    apply(&network);
    broker.publish("readings/new", json!({"time": T, "value": 0}));
    until("it is logged", || !logged(&network).is_empty());
    restore(&mut network);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let times = times();
    (1..).zip(&times).for_each(|(value, time)| broker.publish("readings/new", json!({"time": time, "value": value})));
    until("they wait", || network.metrics("d1").contains(&format!("mqtt_messages_total {}", times.len())));
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    (network, broker)
}

fn logged_values(network: &Network) -> Vec<i64> {
    logged(network).iter().map(|line| line.rsplit(',').next().unwrap().parse().unwrap()).collect()
}

/// By the time that the fleet is applied, the first is less than a minute ahead.
#[test]
fn nor_does_one_that_came_while_the_clock_was_in_doubt() {
    let mut ahead = 0;
    let (network, mut broker) = wait_in_doubt_after_a_restore(|| {
        ahead = now() + 70_000;
        vec![ahead, now(), now() + 1]
    });
    until("it would pass", || now() > ahead - 58_000);
    apply(&network);
    until("those that waited are logged", || logged(&network).len() > 1);
    broker.publish("readings/new", json!({"time": now(), "value": 4}));
    until("that is dealt with", || network.metrics("d1").contains("mqtt_messages_total 4"));
    assert_eq!(logged_values(&network)[..4], [0, 2, 3, 4]);
}

#[test]
fn readings_leave_the_spool_in_order_of_time_whichever_part_they_are_in() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let ahead = now() + 3_600_000;
    broker.publish("readings/t1", json!({ "time": ahead + 2, "value": 2 }));
    broker.publish("readings/t1", json!({ "time": ahead + 1, "value": 1 }));
    for part in 0..90 {
        let readings = (0..3000).map(|n| json!({ "time": ahead + part * 3000 + n, "value": 1 }));
        broker.publish("readings/door1", json!(Vec::from_iter(readings)));
    }
    until("they are spooled", || network.metrics("d1").contains("mqtt_messages_total 92"));
    broker.publish("readings/t1", json!({ "time": ahead, "value": 0 }));
    until("so is the last", || network.metrics("d1").contains("mqtt_messages_total 93"));
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    let second_part = network.node("d1").data.join("spool.1");
    until("the spool is empty", || !second_part.exists());
    assert!(network.metrics("d1").contains("readings_accepted_total 270003"), "some are rejected");
}

/// Queues messages for a depot that is off. Each has a time if it is given one, and its number as its value.
fn queue_for_the_fridge(network: &mut Network, broker: &mut Mosquitto, times: &[Option<i64>]) {
    network.kill("d1");
    for (value, time) in times.iter().enumerate() {
        let message = match time {
            Some(time) => json!({"temperature": value, "last_seen": time}),
            None => json!({ "temperature": value }),
        };
        broker.publish("zigbee2mqtt/fridge", message);
    }
    network.restart("d1");
    await_subscription(network);
}

/// Queues so many messages, of which the first has no time, and returns the dead letters.
fn queue_behind_one_without_a_time(count: i64) -> serde_json::Value {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let times = Vec::from_iter((0..count).map(|n| (n % 100 > 0).then_some(T + n)));
    queue_for_the_fridge(&mut network, &mut broker, &times);
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("all are dealt with", || logged(&network).len() == times.len() || letters() != json!([]));
    letters()
}

#[test]
fn a_message_without_a_time_does_not_cost_those_in_a_short_queue_behind_it() {
    assert_eq!(queue_behind_one_without_a_time(3), json!([]));
}

/// It is far more than the broker sends ahead of acknowledgements.
#[test]
#[should_panic(expected = "some are rejected")]
fn known_issue_a_message_without_a_time_costs_those_in_a_long_queue_behind_it() {
    assert!(queue_behind_one_without_a_time(300) == json!([]), "some are rejected");
}

/// They are more than a minute has milliseconds. A message has several, since the time that it takes to sync one must not slow them.
#[test]
fn a_long_queue_without_times_is_not_dated_so_far_ahead_that_it_is_rejected() {
    const COUNT: usize = 90_000;
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    network.kill("d1");
    (0..COUNT / 100).for_each(|_| broker.publish("zigbee2mqtt/fridge", json!(vec![json!({"temperature": 4}); 100])));
    network.restart("d1");
    await_subscription(&network);
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    for count in (0..=COUNT).step_by(10_000) {
        until("more are logged", || logged(&network).len() >= count || letters() != json!([]));
    }
    assert!(letters() == json!([]), "some are rejected");
}

/// Sends the fridge's messages together, as a broker would, and waits for their acknowledgements. Each has its number as its value.
fn send_together(stream: &mut TcpStream, messages: impl IntoIterator<Item = (i64, QoS, Option<i64>)>) {
    let (mut bytes, mut owed) = (BytesMut::new(), 0);
    for (n, qos, time) in messages {
        let payload = time.map_or(json!({"temperature": n}), |time| json!({"temperature": n, "last_seen": time}));
        let message = Publish { pkid: n as u16 + 1, ..Publish::new("zigbee2mqtt/fridge", qos, payload.to_string()) };
        Packet::Publish(message).write(&mut bytes, usize::MAX).unwrap();
        owed += usize::from(qos != QoS::AtMostOnce);
    }
    stream.write_all(&bytes).unwrap();
    (0..owed).for_each(|_| await_acknowledgement(stream));
}

/// If they were logged later, their sensor could be listed as silent, or be moved or retired first.
#[test]
fn messages_that_come_together_are_logged_in_order_before_they_are_acknowledged() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut stream = accept_session(&stand_in_for_broker(&mut network), &mut Vec::new());
    let timed = |n| (n, QoS::AtLeastOnce, Some(T + n));
    send_together(&mut stream, [(19, QoS::AtMostOnce, Some(T + 19))].into_iter().chain((0..19).map(timed)));
    assert_eq!(logged_values(&network), Vec::from_iter(0..20));
    send_together(&mut stream, [(39, QoS::AtLeastOnce, None)].into_iter().chain((20..39).map(timed)));
    assert_eq!(logged_values(&network), Vec::from_iter(0..40));
    send_together(&mut stream, (40..60).map(|n| (n, QoS::AtLeastOnce, None)));
    assert_eq!(logged_values(&network), Vec::from_iter(0..60));
}

#[test]
#[should_panic(expected = "some are rejected")]
fn known_issue_a_message_at_qos_0_costs_those_in_a_long_queue_that_it_overtakes() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut stream = accept_session(&stand_in_for_broker(&mut network), &mut Vec::new());
    let timed = |n| (n, QoS::AtLeastOnce, Some(T + n));
    send_together(&mut stream, [(40, QoS::AtMostOnce, Some(T + 40))].into_iter().chain((0..20).map(timed)));
    send_together(&mut stream, (20..40).map(timed));
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("all are dealt with", || logged(&network).len() == 41 || letters() != json!([]));
    assert!(letters() == json!([]), "some are rejected");
}

/// The depot boots an hour fast with no hub, dates a message of the fridge, and then hears the root.
fn date_by_a_fast_clock() -> (Network, Mosquitto) {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart_with_clock("d1", 3_600_000);
    await_subscription(&network);
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1}));
    until("it is logged", || !logged(&network).is_empty());
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    (network, broker)
}

#[test]
fn messages_without_times_that_follow_one_dated_by_a_fast_clock_hold_up_no_others() {
    let (mut network, mut broker) = date_by_a_fast_clock();
    for value in [2, 3] {
        broker.publish("zigbee2mqtt/fridge", json!({"temperature": 0}));
        broker.publish("zigbee2mqtt/freezer7", json!({"temperature": value, "last_seen": T + value}));
        until("the other sensor is logged", || logged_values(&network).contains(&value));
    }
    network.restart_with_clock("d1", 0);
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").ok().filter(|it| it[1].is_object());
    let letters = eventually("the clock is confirmed, and they are dead letters", letters);
    assert_ne!(letters[0]["payload"], letters[1]["payload"], "one would be taken for a repeat");
}

#[test]
fn a_message_without_a_time_that_waits_behind_one_dated_by_a_fast_clock_raises_an_alarm() {
    let (network, mut broker) = date_by_a_fast_clock();
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2}));
    network.await_source("d1", "says that it waits", |source| source["rejecting"].to_string().contains("clock"));
}

#[test]
#[should_panic(expected = "it is not logged")]
fn known_issue_a_message_that_a_fast_depot_dated_shuts_out_its_sensor() {
    let (network, mut broker) = date_by_a_fast_clock();
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2}));
    until("it is dealt with", || network.metrics("d1").contains("mqtt_messages_total 2"));
    assert_eq!(logged(&network).len(), 2, "it is not logged");
}

/// Nothing shows that the second is on its way when the first is logged.
#[test]
#[should_panic(expected = "the second is rejected")]
fn known_issue_a_reading_that_comes_late_is_rejected_once_one_without_a_time_has_been_logged() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1}));
    until("it is logged", || !logged(&network).is_empty());
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2, "last_seen": T}));
    until("both are dealt with", || network.metrics("d1").contains("mqtt_messages_total 2"));
    assert_eq!(logged(&network).len(), 2, "the second is rejected");
}

/// The depot is away until the fleet has been applied again, and its own fleet's number is the higher.
#[test]
fn a_mapping_from_before_a_restore_gives_way_to_one_that_was_applied_since() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let map = |network: &Network, path: &str| {
        let values = format!("values = [{{ path = '{path}', sensor = 'fridge/temperature' }}]");
        fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = 'site/fridge'\n{values}")).unwrap();
    };
    succeeded(network.cli("r1", &["backup", "saved"]));
    for path in ["a", "b", "old"] {
        map(&network, path);
        apply(&network);
    }
    until("it is logged", || {
        broker.publish("site/fridge", json!({"old": 0}));
        !logged(&network).is_empty()
    });
    network.kill("d1");
    network.wipe("r1");
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    network.await_ready("r1");
    map(&network, "new");
    until("it is applied", || network.cli("r1", &["fleet", "apply", "fleet", "--yes"]).status.success());
    network.restart("d1");
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    let last = crate::common::eventually("it is logged", || {
        broker.publish("site/fridge", json!({"old": 1, "new": 2}));
        logged(&network).pop().filter(|line| !line.ends_with(",0"))
    });
    assert!(last.ends_with(",2"), "an old mapping has read it");
}

#[test]
fn applying_the_backups_own_fleet_ends_a_mapping_from_before_the_restore() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let map = |network: &Network, path: &str| {
        let values = format!("values = [{{ path = '{path}', sensor = 'fridge/temperature' }}]");
        fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = 'site/fridge'\n{values}")).unwrap();
        apply(network);
    };
    map(&network, "right");
    succeeded(network.cli("r1", &["backup", "saved"]));
    map(&network, "wrong");
    restore(&mut network);
    map(&network, "right");
    let first = eventually("it is logged", || {
        broker.publish("site/fridge", json!({"wrong": 1, "right": 2}));
        logged(&network).into_iter().next()
    });
    assert!(first.ends_with(",2"), "an old mapping has read it");
    assert!(succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"])).starts_with("nothing to change"));
}

/// The roots are founded anew from a folder with a mapping for `old`, whose topic had since been changed to `new`.
fn found_anew_from_an_older_folder(before_the_depot_is_back: fn(&Network)) -> (Network, Mosquitto) {
    let map = |folder: &std::path::Path, topic: &str| {
        write_mapped_fleet(folder);
        let values = "values = [{ path = '', sensor = 'fridge/temperature' }]";
        fs::write(folder.join("mappings.toml"), format!("[m]\ntopic = '{topic}'\n{values}")).unwrap();
    };
    let mut network = Network::start_with(|folder| map(folder, "old"), &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    map(&network.path("fleet"), "new");
    apply(&network);
    until("the new topic is read", || {
        broker.publish("new", 0);
        !logged(&network).is_empty()
    });
    map(&network.path("fleet"), "old");
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.wipe("r1");
    network.node_mut("r1").command.push("--trust-disk".into());
    network.restart("r1");
    network.await_ready("r1");
    before_the_depot_is_back(&network);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    (network, broker)
}

fn is_the_later_mapping_kept(network: &Network, broker: &mut Mosquitto) -> bool {
    broker.publish("new", 1);
    until("the old topic is read", || {
        broker.publish("old", 2);
        logged_values(network).contains(&2)
    });
    logged_values(network).contains(&1)
}

#[test]
fn a_later_mapping_outlasts_roots_that_are_founded_anew_from_an_older_folder() {
    let (network, mut broker) = found_anew_from_an_older_folder(|_| {});
    assert!(is_the_later_mapping_kept(&network, &mut broker));
}

#[test]
#[should_panic(expected = "it is still in use")]
fn known_issue_applying_the_folder_of_roots_that_are_founded_anew_before_any_depot_is_back_does_not_end_a_kept_mapping()
{
    let (network, mut broker) = found_anew_from_an_older_folder(|network| {
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    });
    assert!(!is_the_later_mapping_kept(&network, &mut broker), "it is still in use");
}

#[test]
fn applying_the_folder_that_roots_were_founded_anew_from_ends_a_kept_mapping() {
    let (network, mut broker) = found_anew_from_an_older_folder(|_| {});
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    assert!(!is_the_later_mapping_kept(&network, &mut broker), "it is still in use");
}

/// A restore gives a sensor back to `d2`, which hears the same broker as `d1`. It reads once before each of these placings, and once
/// after the last. Returns how many readings each depot has logged.
fn undo_a_move_on_a_shared_broker(placings: &[&str], is_mapped: bool) -> [usize; 2] {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let option = network.node("d1").command.last().unwrap().clone();
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    let place = |network: &Network, depot: &str| {
        write_mapped_fleet(&network.path("fleet"));
        if is_mapped {
            fs::write(network.path("fleet/mappings.toml"), "[all]\npreset = \"zigbee2mqtt\"").unwrap();
        }
        let sensor = if is_mapped { "new/temperature" } else { "new" };
        let (sensors, line) = (network.path("fleet/sensors.csv"), format!("{sensor},{depot},temperature\n"));
        fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + &line).unwrap();
        apply(network);
    };
    place(&network, "d2");
    succeeded(network.cli("r1", &["backup", "saved"]));
    place(&network, "d1");
    until("d2 has subscribed", || network.metrics("d2").contains("tiertrack_depot_mqtt_connected 1"));
    restore(&mut network);
    let time = now();
    network.await_source("d2", "has reported", |source| source["covered_to"].as_i64() > Some(time));
    for (count, depot) in (1..).zip(placings.iter().map(Some).chain([None])) {
        match is_mapped {
            true => broker.publish("zigbee2mqtt/new", json!({"temperature": count, "last_seen": T + count})),
            false => broker.publish("readings/new", json!({"time": T + count, "value": count})),
        }
        let has_it = |depot| network.metrics(depot).contains(&format!("mqtt_messages_total {count}"));
        until("both have dealt with it", || has_it("d1") && has_it("d2"));
        depot.into_iter().for_each(|depot| place(&network, depot));
    }
    let time = now();
    let count_at = |depot| {
        let source = network.await_source(depot, "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
        source["readings"].as_u64().unwrap() as usize
    };
    ["d1", "d2"].map(count_at)
}

#[test]
fn a_reading_on_a_shared_broker_counts_once_if_a_restore_undoes_its_sensors_move() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d1"], false), [2, 0]);
}

#[test]
fn so_it_does_if_a_mapping_reads_it() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d1"], true), [2, 0]);
}

#[test]
fn so_it_does_if_the_sensor_is_left_where_the_backup_had_it_and_is_moved_later() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d2", "d1"], false), [1, 2]);
}

/// Changes the depot of `fridge/temperature`, or retires it.
fn place_the_fridge(network: &Network, depot: Option<&str>) {
    let line = depot.map_or(String::new(), |depot| format!("fridge/temperature,{depot},temperature\n"));
    fs::write(network.path("fleet/sensors.csv"), format!("sensor,depot,kind\nt1,d1,door\nt2,d2,door\n{line}")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

/// `d1` has the fridge, and both depots read it from one broker.
fn share_a_broker() -> (Network, Mosquitto) {
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        fs::write(folder.join("mappings.toml"), "[all]\npreset = 'zigbee2mqtt'").unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let broker = Mosquitto::start(&mut network, false);
    let option = network.node("d1").command.last().unwrap().clone();
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    network.await_ready("d2");
    until("d2 has subscribed", || network.metrics("d2").contains("tiertrack_depot_mqtt_connected 1"));
    (network, broker)
}

/// Waits until the depot has dealt with so many messages and reported, and returns its source and its dead letters.
fn after_messages(network: &Network, depot: &str, count: usize) -> (serde_json::Value, Vec<serde_json::Value>) {
    network.await_ready(depot);
    until("they are dealt with", || network.metrics(depot).contains(&format!("mqtt_messages_total {count}\n")));
    let time = now();
    let source = network.await_source(depot, "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
    (source, serde_json::from_value(network.api(depot).get("/api/v1/mqtt/unusable").unwrap()).unwrap())
}

/// Two readings wait for `d1` while the fridge leaves it. It hears of that before it has its broker again.
fn queue_while_the_fridge_leaves(to: Option<&str>) -> (Network, Mosquitto) {
    let (mut network, mut broker) = share_a_broker();
    let option = network.node_mut("d1").command.pop().unwrap();
    network.restart("d1");
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1, "battery": 90, "last_seen": now()}));
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2}));
    after_messages(&network, "d2", 2);
    place_the_fridge(&network, to);
    await_new_fleet(&network);
    network.node_mut("d1").command.push(option);
    network.restart("d1");
    (network, broker)
}

/// Waits until both depots have a later fleet than the first.
fn await_new_fleet(network: &Network) {
    let has_it = |source: &serde_json::Value| source["fleet"].as_u64() > Some(0);
    ["d1", "d2"].into_iter().for_each(|depot| drop(network.await_source(depot, "has the fleet", has_it)));
}

#[test]
fn readings_that_were_queued_for_a_sensor_that_has_left_are_not_dropped_in_silence() {
    for to in [Some("d2"), None] {
        let (network, _broker) = queue_while_the_fridge_leaves(to);
        let (source, dead_letters) = after_messages(&network, "d1", 2);
        assert_eq!((&source["rejecting"], dead_letters.len()), (&json!(["retired_sensor"]), 2), "{to:?}");
    }
}

#[test]
#[should_panic(expected = "they do not count")]
fn known_issue_readings_that_were_queued_for_a_sensor_that_has_left_are_rejected() {
    let (network, _broker) = queue_while_the_fridge_leaves(Some("d2"));
    assert_eq!(after_messages(&network, "d1", 2).0["readings"], 2, "they do not count");
}

#[test]
fn what_has_counted_at_a_sensors_old_depot_does_not_count_again_from_the_queue_of_its_new_one() {
    let (mut network, mut broker) = share_a_broker();
    network.kill("d2");
    let start = now() - 60_000;
    let mut publish = |n: i64| broker.publish("zigbee2mqtt/fridge", json!({"temperature": n, "last_seen": start + n}));
    (0..3).for_each(&mut publish);
    assert_eq!(after_messages(&network, "d1", 3).0["readings"], 3);
    // This one is late, but no depot has it.
    network.kill("d1");
    publish(3);
    place_the_fridge(&network, Some("d2"));
    let option = network.node_mut("d2").command.pop().unwrap();
    network.restart("d2");
    network.await_source("d2", "has the fleet", |source| source["fleet"].as_u64() > Some(0));
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    let (source, dead_letters) = after_messages(&network, "d2", 4);
    assert_eq!(
        (&source["readings"], &source["rejecting"], dead_letters.len()),
        (&json!(1), &json!(["out_of_order"]), 3)
    );
}

#[test]
fn a_sensor_that_comes_back_to_a_depot_that_was_off_has_each_queued_reading_counted_once() {
    for d2_takes_the_first in [false, true] {
        let (mut network, mut broker) = share_a_broker();
        let option = network.node_mut("d1").command.pop().unwrap();
        network.kill("d1");
        if d2_takes_the_first {
            network.node_mut("d2").command.pop();
        }
        network.restart("d2");
        let mut publish = |n| broker.publish("zigbee2mqtt/fridge", json!({"temperature": n, "last_seen": now()}));
        publish(1);
        if !d2_takes_the_first {
            after_messages(&network, "d2", 1);
        }
        place_the_fridge(&network, Some("d2"));
        let moved = network.await_source("d2", "has the fleet", |it| it["fleet"].as_u64() > Some(0))["fleet"].as_u64();
        if d2_takes_the_first {
            network.node_mut("d2").command.push(option.clone());
            network.restart("d2");
        }
        publish(2);
        let at_d2 = after_messages(&network, "d2", 2).0["readings"].as_u64().unwrap();
        place_the_fridge(&network, Some("d1"));
        network.restart("d1");
        network.await_source("d1", "has the fleet", |source| source["fleet"].as_u64() > moved);
        network.node_mut("d1").command.push(option);
        network.restart("d1");
        let at_d1 = after_messages(&network, "d1", 2).0["readings"].as_u64().unwrap();
        assert_eq!((at_d1, at_d2), if d2_takes_the_first { (0, 2) } else { (1, 1) });
    }
}

/// Moves a sensor, and returns whether its new depot counts a reading that is over ten seconds newer than its last at the old one.
fn counts_after_a_move_from_a_busy_depot(is_older_than_the_move: bool) -> bool {
    // A depot has no room to bound each of so many sensors that keep no step, and the van comes last.
    let sensors = |depot: &str| {
        let lines = String::from_iter((0..200).map(|no| format!("s{no},d1,door\n")));
        format!("sensor,depot,kind\nt1,d1,door\nt2,d2,door\n{lines}van/temperature,{depot},temperature\n")
    };
    let (network, mut broker) = share_a_broker();
    let place = |depot, after| {
        fs::write(network.path("fleet/sensors.csv"), sensors(depot)).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        network.await_source(depot, "has the fleet", |source| source["fleet"].as_u64() > after)["fleet"].as_u64()
    };
    let fleet = place("d1", Some(0));
    for _ in 0..3 {
        let (time, names) = (now(), (0..200).map(|no| format!("s{no}")).chain(["van/temperature".to_owned()]));
        let batch = names.map(|name| reading(&name, time - 10_000, 1)).chain([reading("t1", time + 55_000, 1)]);
        network.api("d1").post("/api/v1/readings", &json!(Vec::from_iter(batch))).unwrap();
        network.await_source("d1", "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
    }
    let before = now();
    place("d2", fleet);
    broker.publish(
        "zigbee2mqtt/van",
        json!({"temperature": 1, "last_seen": if is_older_than_the_move { before } else { now() }}),
    );
    after_messages(&network, "d2", 1).0["readings"] == 1
}

#[test]
fn another_sensors_fast_clock_does_not_cost_a_moved_sensor_its_next_readings() {
    assert!(counts_after_a_move_from_a_busy_depot(false));
}

#[test]
#[should_panic(expected = "it is rejected")]
fn known_issue_a_loose_bound_costs_a_moved_sensor_readings_from_just_before_its_move() {
    assert!(counts_after_a_move_from_a_busy_depot(true), "it is rejected");
}

#[test]
#[should_panic(expected = "it counts twice")]
fn known_issue_a_reading_that_is_dated_after_its_sensors_move_counts_at_both_depots_of_a_shared_broker() {
    let (mut network, mut broker) = share_a_broker();
    let option = network.node_mut("d2").command.pop().unwrap();
    network.restart("d2");
    network.await_ready("d2");
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1, "last_seen": now() + 55_000}));
    network.await_source("d1", "has it covered", |source| source["readings"] == 1);
    place_the_fridge(&network, Some("d2"));
    await_new_fleet(&network);
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    assert_eq!(after_messages(&network, "d2", 1).0["readings"], 0, "it counts twice");
}

#[test]
fn a_part_of_the_depots_own_topics_that_a_mapping_ignores_has_no_readings() {
    let mut network = Network::start();
    let values = r#"values = [{ path = "value", sensor = "{path}" }]"#;
    let ignore = "ignore = ['readings/setpoint/#', '#/set']";
    fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = 'readings/#path'\n{ignore}\n{values}"))
        .unwrap();
    apply(&network);
    let mut broker = Mosquitto::start(&mut network, false);
    for (topic, value) in [("readings/setpoint/t1", 1), ("readings/t1/set", 2), ("readings/t1", 3)] {
        broker.publish(topic, json!({"time": T + value, "value": value}));
    }
    assert!(after_messages(&network, "d1", 3).1.is_empty());
    assert_eq!(logged_values(&network), [3]);
}

#[test]
fn a_mapping_whose_topic_is_wide_does_not_swallow_the_depots_own_json() {
    for ignore in ["", "ignore = ['readings/#']"] {
        let mut network = Network::start();
        let values = r#"values = [{ path = "*", sensor = "{key}" }]"#;
        fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = '+/+'\n{ignore}\n{values}")).unwrap();
        apply(&network);
        let mut broker = Mosquitto::start(&mut network, false);
        broker.publish("readings/t1", json!({"time": T, "value": 1}));
        broker.publish("readings/gateway", json!([reading("t1", T + 1, 2)]));
        broker.publish("other/t1", json!({"time": T + 2, "value": 3}));
        broker.publish("readings/lamp", json!({"battery": 90}));
        broker.publish("dock/probe", json!({"t1": 4}));
        assert!(after_messages(&network, "d1", 5).1.is_empty());
        assert_eq!(logged_values(&network), [1, 2, 4], "{ignore}");
    }
}

#[test]
fn another_topic_that_was_queued_for_a_mapping_is_no_reading_once_that_has_changed() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let map = |network: &Network, wildcard: char| {
        let values = r#"values = [{ path = "value", sensor = "{device}" }]"#;
        let text = format!("[m]\ntopic = 'site/{wildcard}device/state'\ntime = 'time'\n{values}");
        fs::write(network.path("fleet/mappings.toml"), text).unwrap();
        apply(network);
    };
    map(&network, '#');
    until("it is logged", || {
        broker.publish("site/t1/state", json!({"time": T, "value": 1}));
        !logged(&network).is_empty()
    });
    let option = network.node_mut("d1").command.pop().unwrap();
    network.restart("d1");
    broker.publish("site/setpoint/t1", json!({"time": T + 2, "value": 4}));
    broker.publish("site/t1/state", json!({"time": T + 1, "value": 14}));
    map(&network, '+');
    network.node_mut("d1").command.push(option);
    network.restart("d1");
    await_subscription(&network);
    until("one more is logged", || logged(&network).len() > 1);
    assert_eq!(logged(&network), [format!("t1,{T},1"), format!("t1,{},14", T + 1)]);
}

#[test]
fn a_retained_reading_is_logged_though_the_first_connection_ends_before_it_is_taken() {
    let mut network = Network::start();
    let listener = stand_in_for_broker(&mut network);
    let mut first = listener.accept().unwrap().0;
    next_packet(&mut first).unwrap();
    // A CONNACK that accepts, with a new session.
    first.write_all(&[0x20, 2, 0, 0]).unwrap();
    assert!(matches!(next_packet(&mut first), Some(Packet::Subscribe(_))));
    network.restart("d1");
    let mut stream = accept_session(&listener, &mut Vec::new());
    let message = Publish::new("readings/t1", QoS::AtLeastOnce, json!({"time": T, "value": 1}).to_string());
    send_packet(&mut stream, Packet::Publish(Publish { pkid: 1, retain: true, ..message }));
    while !matches!(next_packet(&mut stream).unwrap(), Packet::PubAck(_)) {}
    assert_eq!(logged(&network), [format!("t1,{T},1")]);
}

#[test]
fn one_sensors_messages_without_times_keep_their_order_whatever_their_qos() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let sensors = network.path("fleet/sensors.csv");
    fs::write(&sensors, fs::read_to_string(&sensors).unwrap() + "new/temperature,d1,temperature\n").unwrap();
    apply(&network);
    let listener = stand_in_for_broker(&mut network);
    let mut stream = accept_session(&listener, &mut Vec::new());
    let mut bytes = BytesMut::new();
    for (pkid, qos) in (1..=200).zip([QoS::AtMostOnce, QoS::AtLeastOnce].into_iter().cycle()) {
        let message = Publish::new("zigbee2mqtt/new", qos, json!({ "temperature": pkid }).to_string());
        Packet::Publish(Publish { pkid, ..message }).write(&mut bytes, usize::MAX).unwrap();
    }
    stream.write_all(&bytes).unwrap();
    until("all have come", || network.metrics("d1").contains("mqtt_messages_total 200"));
    assert_eq!(logged_values(&network), Vec::from_iter(1..=200));
}

/// Has `d1` use a listener of the test's own as its broker.
fn stand_in_for_broker(network: &mut Network) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    network.node_mut("d1").command.push(format!("--mqtt={}", listener.local_addr().unwrap()));
    network.restart("d1");
    listener
}

/// `None` once the depot has hung up, or has been silent for as long as the stream waits.
fn next_packet(stream: &mut impl Read) -> Option<Packet> {
    let (mut bytes, mut byte) = (BytesMut::new(), [0]);
    loop {
        stream.read_exact(&mut byte).ok()?;
        bytes.extend(byte);
        if let Ok(packet) = Packet::read(&mut bytes, usize::MAX) {
            return Some(packet);
        }
    }
}

fn send_packet(stream: &mut TcpStream, packet: Packet) {
    let mut bytes = BytesMut::new();
    packet.write(&mut bytes, usize::MAX).unwrap();
    drop(stream.write_all(&bytes));
}

/// Answers as a broker that has only MQTT 3.1.1, if this connection asks for 5.
fn refuses_version_5(stream: &mut TcpStream) -> bool {
    let mut start = [0; 256];
    let length = stream.peek(&mut start).unwrap_or(0);
    let is_version_5 = start[..length].get(4..9) == Some(b"MQTT\x05");
    is_version_5 && stream.read_exact(&mut start[..length]).and_then(|()| stream.write_all(&[0x20, 2, 0, 1])).is_ok()
}

/// Puts a relay before the broker that makes it one with only MQTT 3.1.1, and gives the depot that.
fn hide_version_5(network: &mut Network, broker: &Mosquitto) {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), broker.stream.peer_addr().unwrap());
    *network.node_mut("d1").command.last_mut().unwrap() = format!("--mqtt={}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Some(server) = (!refuses_version_5(&mut client)).then(|| TcpStream::connect(target).unwrap()) else {
                continue;
            };
            for (mut from, mut to) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)] {
                thread::spawn(move || drop((std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))));
            }
        }
    });
    network.restart("d1");
    await_subscription(network);
}

/// Accepts connections, and keeps them in `others`, until one is for the depot's session.
fn accept_session(listener: &TcpListener, others: &mut Vec<TcpStream>) -> TcpStream {
    loop {
        let mut stream = listener.accept().unwrap().0;
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        if refuses_version_5(&mut stream) {
            continue;
        }
        let Some(Packet::Connect(connect)) = next_packet(&mut stream) else { continue };
        // A CONNACK that accepts, with the session present.
        drop(stream.write_all(&[0x20, 2, 1, 0]));
        if !connect.clean_session {
            return stream;
        }
        others.push(stream);
    }
}

fn await_acknowledgement(stream: &mut TcpStream) {
    while !matches!(next_packet(stream).expect("the depot hung up"), Packet::PubAck(_)) {}
}

/// As a spare machine would be, it is hung up on when the real depot comes back.
#[test]
fn a_depot_with_no_hub_acknowledges_nothing_until_it_has_kept_the_session_for_a_while() {
    let mut network = Network::start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let listener = stand_in_for_broker(&mut network);
    let payload = |n: i64| json!({"time": T + n, "value": n}).to_string();
    let message = Publish { pkid: 1, ..Publish::new("readings/t1", QoS::AtLeastOnce, payload(2)) };
    let mut stream = accept_session(&listener, &mut Vec::new());
    send_packet(&mut stream, Packet::Publish(Publish::new("readings/t1", QoS::AtMostOnce, payload(1))));
    send_packet(&mut stream, Packet::Publish(message.clone()));
    stream.shutdown(Shutdown::Write).unwrap();
    while let Some(packet) = next_packet(&mut stream) {
        assert!(!matches!(packet, Packet::PubAck(_)), "it took a message from the real depot");
    }
    let mut stream = accept_session(&listener, &mut Vec::new());
    assert_eq!(logged(&network), [format!("t1,{},1", T + 1)]);
    send_packet(&mut stream, Packet::Publish(message));
    await_acknowledgement(&mut stream);
    assert_eq!(logged(&network).len(), 2);
}

/// The broker sends only the first again, and that would then be too old.
#[test]
fn a_message_at_qos_0_does_not_overtake_one_that_is_held_when_the_broker_hangs_up() {
    let mut network = Network::start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let listener = stand_in_for_broker(&mut network);
    let payload = |n: i64| json!({"time": T + n, "value": n}).to_string();
    let message = Publish { pkid: 1, ..Publish::new("readings/t1", QoS::AtLeastOnce, payload(1)) };
    let mut stream = accept_session(&listener, &mut Vec::new());
    send_packet(&mut stream, Packet::Publish(message.clone()));
    send_packet(&mut stream, Packet::Publish(Publish::new("readings/t1", QoS::AtMostOnce, payload(2))));
    stream.shutdown(Shutdown::Write).unwrap();
    while next_packet(&mut stream).is_some() {}
    let mut stream = accept_session(&listener, &mut Vec::new());
    send_packet(&mut stream, Packet::Publish(Publish { dup: true, ..message }));
    await_acknowledgement(&mut stream);
    assert_eq!(logged(&network), [1, 2].map(|n| format!("t1,{},{n}", T + n)));
}

/// The acknowledgement is lost twice: once with the connection, and once with the depot.
#[test]
fn a_message_without_a_time_counts_once_though_the_broker_sends_it_again() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let message = Publish { pkid: 1, ..Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"temperature": 4}"#) };
    for (round, (dup, count)) in [(false, 1), (true, 1), (true, 1), (false, 2)].into_iter().enumerate() {
        let mut stream = accept_session(&listener, &mut Vec::new());
        send_packet(&mut stream, Packet::Publish(Publish { dup, ..message.clone() }));
        await_acknowledgement(&mut stream);
        assert_eq!(logged(&network).len(), count, "round {round}");
        if round == 1 {
            network.restart("d1");
        }
    }
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

fn last_seen(time: i64, value: i64) -> String {
    json!({"temperature": value, "last_seen": time}).to_string()
}

#[test]
fn a_changed_value_under_one_last_seen_counts_once_however_often_it_is_published() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    [1, 0, 0].into_iter().for_each(|value| broker.publish("zigbee2mqtt/fridge", last_seen(T, value)));
    assert!(after_messages(&network, "d1", 3).1.is_empty());
    network.restart("d1");
    await_subscription(&network);
    for (time, value) in [(T, 0), (T, 1), (T + 5000, 2), (T, 0), (T + 6000, 3)] {
        broker.publish("zigbee2mqtt/fridge", last_seen(time, value));
    }
    until("the last is logged", || logged_values(&network).contains(&3));
    let expected = [(0, 1), (1, 0), (2, 1), (5000, 2), (6000, 3)];
    assert_eq!(logged(&network), expected.map(|(after, value)| format!("fridge/temperature,{},{value}", T + after)));
    assert_eq!(network.api("d1").get("/api/v1/rejections").unwrap()["reasons"], json!([]));
}

/// A door opens, shuts and opens under each `last_seen`, and shuts, opens and shuts under the next.
#[test]
fn killing_the_depot_loses_no_changed_value_and_counts_none_twice() {
    const COUNT: i64 = 6000;
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for n in 0..COUNT {
                broker.publish("zigbee2mqtt/fridge", last_seen(T + n / 3 * 1000, n % 2));
                thread::sleep(Duration::from_millis(1));
            }
        });
        for _ in 0..5 {
            network.restart("d1");
            await_subscription(&network);
            thread::sleep(Duration::from_millis(200));
        }
    });
    let expected =
        Vec::from_iter((0..COUNT).map(|n| format!("fridge/temperature,{},{}", T + n / 3 * 1000 + n % 3, n % 2)));
    until("the last is logged", || logged(&network).last() >= expected.last());
    assert!(logged(&network) == expected);
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// No acknowledgement arrives, so the broker sends both again. The first then differs from the newest, and is still no change.
#[test]
fn a_brokers_repeats_of_messages_under_one_last_seen_are_no_changes() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    for (dup, values) in [(false, &[1, 0][..]), (true, &[1, 0]), (true, &[1, 0, 1])] {
        let mut stream = accept_session(&listener, &mut Vec::new());
        for (pkid, &value) in (1..).zip(values) {
            let message = Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, last_seen(T, value));
            send_packet(&mut stream, Packet::Publish(Publish { pkid, dup, ..message }));
            await_acknowledgement(&mut stream);
        }
        network.restart("d1");
        network.await_ready("d1");
        assert_eq!(logged_values(&network), values);
    }
}

#[test]
fn housekeeping_is_listed_and_raises_no_alarm() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let messages = [
        ("zigbee2mqtt/fridge/action", "single"),
        ("zigbee2mqtt/fridge", ""),
        ("readings/old", ""),
        ("zigbee2mqtt/bridge/state", "online"),
    ];
    messages.into_iter().for_each(|(topic, payload)| broker.publish(topic, payload));
    assert!(after_messages(&network, "d1", 4).1.is_empty());
    let seen = network.api("d1").get("/api/v1/rejections").unwrap();
    let mut names = Vec::from_iter(seen["unused_fields"].as_array().unwrap().iter().flat_map(|it| it["name"].as_str()));
    names.sort_unstable();
    assert_eq!(
        (&seen["reasons"], &names[..]),
        (&json!([]), &["topic zigbee2mqtt/bridge/#", "topic zigbee2mqtt/fridge/action"][..])
    );
}

/// The second connection ends before the depot may take messages, so it takes only the freezer's, one of which is at QoS 0.
#[test]
fn a_repeat_is_still_known_after_later_messages_have_been_taken_without_it() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let listener = stand_in_for_broker(&mut network);
    let send = |stream: &mut TcpStream, device: &str, pkid: u16, qos, dup| {
        let message = Publish::new(format!("zigbee2mqtt/{device}"), qos, json!({ "temperature": pkid }).to_string());
        send_packet(stream, Packet::Publish(Publish { pkid, dup, ..message }));
    };
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, "fridge", 1, QoS::AtLeastOnce, false);
    await_acknowledgement(&mut stream);
    drop(stream);
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, "fridge", 1, QoS::AtLeastOnce, true);
    send(&mut stream, "freezer7", 2, QoS::AtLeastOnce, false);
    send(&mut stream, "freezer7", 3, QoS::AtMostOnce, false);
    stream.shutdown(Shutdown::Write).unwrap();
    while next_packet(&mut stream).is_some() {}
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, "fridge", 1, QoS::AtLeastOnce, true);
    send(&mut stream, "freezer7", 2, QoS::AtLeastOnce, true);
    send(&mut stream, "fridge", 4, QoS::AtLeastOnce, false);
    until("the last is logged", || logged_values(&network).contains(&4));
    let mut values = logged_values(&network);
    values.sort();
    assert_eq!(values, [1, 2, 3, 4]);
}

/// Zigbee2MQTT's list of devices is often that large, and its topic is ignored.
#[test]
fn a_repeat_is_known_behind_one_that_is_too_large() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let messages =
        [("zigbee2mqtt/bridge/devices", "x".repeat(200_000)), ("zigbee2mqtt/fridge", r#"{"temperature": 4}"#.into())];
    for dup in [false, true] {
        let mut stream = accept_session(&listener, &mut Vec::new());
        for (pkid, (topic, payload)) in (1..).zip(messages.clone()) {
            let message = Publish { pkid, dup, ..Publish::new(topic, QoS::AtLeastOnce, payload) };
            send_packet(&mut stream, Packet::Publish(message));
            await_acknowledgement(&mut stream);
        }
    }
    assert_eq!((logged(&network).len(), network.api("d1").get("/api/v1/mqtt/unusable").unwrap()), (1, json!([])));
}

fn write_overlapping_mappings(folder: &std::path::Path) {
    write_mapped_fleet(folder);
    let values = "values = [{ path = 'value', sensor = 'fridge/temperature' }]";
    let topics = [("a", "site/+room/door"), ("b", "site/dock/+what"), ("c", "plant/#device/state")];
    let mappings = topics.map(|(name, topic)| format!("{name} = {{ topic = '{topic}', {values} }}\n"));
    fs::write(folder.join("mappings.toml"), mappings.concat()).unwrap();
}

#[test]
fn filters_that_overlap_are_joined_unless_the_broker_refuses_and_what_they_bring_besides_is_passed_over() {
    let mut network = Network::start_with(write_overlapping_mappings, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let mut stream = accept_session(&listener, &mut Vec::new());
    let Some(Packet::Subscribe(request)) = next_packet(&mut stream) else { panic!("it does not subscribe") };
    assert_eq!(Vec::from_iter(request.filters.iter().map(|it| &*it.path)), ["plant/#", "readings/#", "site/+/+"]);
    // A SUBACK that refuses the last.
    stream.write_all(&[0x90, 5, 0, request.pkid as u8, 1, 1, 0x80]).unwrap();
    let request = std::iter::from_fn(|| next_packet(&mut stream)).find(|it| matches!(it, Packet::Subscribe(_)));
    assert!(matches!(&request, Some(Packet::Subscribe(it)) if it.filters.len() == 4), "{request:?}");

    for (pkid, topic) in (1..).zip(["site/a/t1", "plant/setpoint/t1", "plant/fridge/state"]) {
        let payload = json!({"time": T, "value": pkid}).to_string();
        send_packet(&mut stream, Packet::Publish(Publish { pkid, ..Publish::new(topic, QoS::AtLeastOnce, payload) }));
        await_acknowledgement(&mut stream);
    }
    assert!(matches!(&logged(&network)[..], [only] if only.ends_with(",3")), "{:?}", logged(&network));
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// A network whose broker sends a copy for each filter, and has two for `dock/door`.
fn with_filters_that_overlap(has_version_5: bool) -> (Network, Mosquitto) {
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        let values = "values = [{ path = '', sensor = 'fridge/temperature' }]";
        let mappings = format!("a = {{ topic = 'dock/#', {values} }}\nb = {{ topic = '+/door', {values} }}");
        fs::write(folder.join("mappings.toml"), mappings).unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let broker = Mosquitto::start_with(&mut network, false, "allow_duplicate_messages true\n");
    if !has_version_5 {
        hide_version_5(&mut network, &broker);
    }
    (network, broker)
}

/// Publishes a value on the topic that two filters share, and says how often it is logged.
fn times_logged(network: &Network, broker: &mut Mosquitto, value: i64) -> usize {
    broker.publish("dock/door", value);
    broker.publish("dock/next", -value);
    until("both are logged", || logged_values(network).contains(&-value));
    logged_values(network).into_iter().filter(|&it| it == value).count()
}

#[test]
fn filters_that_only_one_for_all_topics_can_join_are_joined_once_the_broker_has_sent_copies() {
    let (mut network, mut broker) = with_filters_that_overlap(false);
    let mut values = 1..;
    until("a message counts once", || times_logged(&network, &mut broker, values.next().unwrap()) == 1);
    network.restart("d1");
    await_subscription(&network);
    broker.publish("other/fridge/state", json!([reading("fridge/temperature", now() + 1000, 0)]));
    assert_eq!(times_logged(&network, &mut broker, values.next().unwrap()), 1);
    assert!(!logged_values(&network).contains(&0), "another topic is read");
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

#[test]
fn a_message_that_comes_for_each_of_two_filters_counts_once_from_the_first() {
    let (mut network, mut broker) = with_filters_that_overlap(true);
    assert_eq!(times_logged(&network, &mut broker, 1), 1);
    // Pulses are all alike. They are queued, and the depot is killed while it takes them.
    network.kill("d1");
    (0..1500).for_each(|_| broker.publish("dock/door", 7));
    broker.publish("dock/door", "x".repeat(1 << 20));
    for _ in 0..3 {
        network.restart("d1");
        await_subscription(&network);
    }
    assert_eq!(times_logged(&network, &mut broker, 2), 1);
    assert_eq!(logged_values(&network).into_iter().filter(|&value| value == 7).count(), 1500);
    let letters = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert!(letters.as_array().unwrap().iter().all(|it| it["reason"] == "the message is over 128 KiB"), "{letters}");
}

/// Under MQTT 3.1.1, two copies are the same bytes as two pulses.
#[test]
fn at_a_broker_without_mqtt_5_the_first_message_that_comes_for_each_of_two_filters_counts_twice() {
    let (network, mut broker) = with_filters_that_overlap(false);
    assert_eq!(times_logged(&network, &mut broker, 1), 2);
}

#[test]
fn messages_without_times_count_once_while_one_filter_takes_over_from_another() {
    let mapping =
        |topic| format!("m = {{ topic = '{topic}', values = [{{ path = '', sensor = 'fridge/temperature' }}] }}");
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        fs::write(folder.join("mappings.toml"), mapping("dock/door")).unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let mut broker = Mosquitto::start_with(&mut network, false, "allow_duplicate_messages true\n");
    let (is_over, mut sent) = (AtomicBool::new(false), 0);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) && sent < 60_000 {
                sent += 1;
                broker.publish("dock/door", sent);
                thread::sleep(Duration::from_millis(1));
            }
        });
        for (version, topic) in (1..).zip(["dock/#", "+/door", "dock/+", "dock/door"]) {
            fs::write(network.path("fleet/mappings.toml"), mapping(topic)).unwrap();
            succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
            network.await_source("d1", "has the fleet", |source| source["fleet"] == version);
        }
        is_over.store(true, Relaxed);
    });
    until("the last is logged", || logged_values(&network).contains(&sent));
    assert!(logged_values(&network).into_iter().eq(1..=sent));
    assert_eq!(network.api("d1").get("/api/v1/rejections").unwrap()["reasons"], json!([]));
}

/// The depot stopped before its acknowledgement left, and by its new clock the reading is under a minute ahead.
#[test]
fn a_repeat_of_a_spooled_reading_waits_for_its_time_as_that_does() {
    let mut network = Network::start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let (listener, time) = (stand_in_for_broker(&mut network), now() + 600_000);
    let send = |stream: &mut TcpStream, pkid, dup, time: i64| {
        let message = Publish::new("readings/t1", QoS::AtLeastOnce, json!({"time": time, "value": pkid}).to_string());
        send_packet(stream, Packet::Publish(Publish { pkid, dup, ..message }));
        await_acknowledgement(stream);
    };
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, 1, false, time + 60_000);
    network.restart_with_clock("d1", 600_000);
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, 1, true, time + 60_000);
    send(&mut stream, 2, false, time);
    assert_eq!(logged_values(&network), [2]);
}

#[test]
fn a_retained_reading_is_logged_when_a_resumed_session_first_subscribes_to_it() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let message = Publish::new("more/t1", QoS::AtLeastOnce, json!({"time": T, "value": 14}).to_string());
    broker.send(Packet::Publish(Publish { pkid: 999, retain: true, ..message }));
    broker.publish("readings/door1", json!({"time": T, "value": 1}));
    until("the broker has both", || logged(&network).len() == 1);
    network.node_mut("d1").command.push("--mqtt-topic=more/#".into());
    network.restart("d1");
    await_subscription(&network);
    until("it is logged", || logged(&network).contains(&format!("t1,{T},14")));
}

/// The broker has had the acknowledgement, and uses the id again. The connection fails with that message and the ping's answer in it.
#[test]
fn a_broker_that_reuses_an_id_at_once_can_have_a_new_message_taken_for_a_repeat() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let message = Publish { pkid: 1, ..Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"temperature": 4}"#) };
    for dup in [false, true] {
        let mut stream = accept_session(&listener, &mut Vec::new());
        send_packet(&mut stream, Packet::Publish(Publish { dup, ..message.clone() }));
        await_acknowledgement(&mut stream);
    }
    assert_eq!(logged(&network).len(), 1);
}

#[test]
fn a_repeat_that_may_be_a_new_message_is_kept_as_a_dead_letter() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let message = Publish { pkid: 1, ..Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"temperature": 4}"#) };
    for dups in [&[false, false][..], &[true]] {
        let mut stream = accept_session(&listener, &mut Vec::new());
        for &dup in dups {
            send_packet(&mut stream, Packet::Publish(Publish { dup, ..message.clone() }));
            await_acknowledgement(&mut stream);
        }
    }
    let letters = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert!(logged(&network).len() == 2 && letters.to_string().contains("may be new"), "{letters}");
}

#[test]
fn a_proxy_that_hangs_up_on_every_connection_is_not_taken_for_a_copy() {
    let mut network = Network::start();
    let listener = stand_in_for_broker(&mut network);
    for _ in 0..4 {
        let mut others = Vec::new();
        let mut stream = accept_session(&listener, &mut others);
        next_packet(&mut stream);
        drop(others);
    }
    let _session = accept_session(&listener, &mut Vec::new());
    let time = now();
    let source = network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time));
    assert_eq!(source["rejecting"], json!(null));
}

#[test]
fn a_filter_that_goes_while_the_depot_restarts_is_still_taken_back_from_the_broker() {
    let mut network = Network::start();
    network.node_mut("d1").command.push("--mqtt-topic=old/#".into());
    let listener = stand_in_for_broker(&mut network);
    let mut stream = accept_session(&listener, &mut Vec::new());
    assert!(matches!(next_packet(&mut stream), Some(Packet::Subscribe(_))));
    network.node_mut("d1").command.retain(|word| !word.starts_with("--mqtt-topic"));
    network.restart("d1");
    let mut stream = accept_session(&listener, &mut Vec::new());
    let second = next_packet(&mut stream).and_then(|_| next_packet(&mut stream));
    assert!(matches!(&second, Some(Packet::Unsubscribe(it)) if it.topics == ["old/#"]), "{second:?}");
}

#[test]
fn readings_that_are_destroyed_in_the_spool_are_listed_as_lost_once() {
    let mut network = Network::start();
    let _broker = Mosquitto::start(&mut network, false);
    network.kill("d1");
    for name in ["spool", "spool.copy"] {
        fs::write(network.node("d1").data.join(name), [0; 100]).unwrap();
    }
    for _ in 0..2 {
        network.restart("d1");
        await_subscription(&network);
        let time = network.log("d1", "t1", 1.0);
        let source = network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(time));
        assert_eq!((source["lost"].as_array().unwrap().len(), &source["reset_at"]), (1, &json!(null)), "{source}");
    }
    network.await_source("d1", "has both readings", |source| source["readings"] == 2);
}

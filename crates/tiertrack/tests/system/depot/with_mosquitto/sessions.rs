//! A message is acknowledged only once it is safe, whatever becomes of the session.

use super::*;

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

/// Its disk is an old image, and its hubs are slow to send what that lacks.
#[test]
fn messages_at_qos_0_are_held_while_the_depot_rebuilds_its_log() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    network.log("d1", "door1", 1.0);
    network.kill("d1");
    let (own, image) = (network.node("d1").data.clone(), network.path("image"));
    assert!(Command::new("cp").arg("-a").args([&own, &image]).status().unwrap().success());
    network.restart("d1");
    network.await_ready("d1");
    let filler = (0..100_000).map(|n| reading("door1", T + n * 7, n * 7919 % 1000)).collect::<serde_json::Value>();
    let time = network.api("d1").post(READINGS, &filler).unwrap()["logged_at"].as_i64();
    network.await_source("d1", "is copied", |source| source["copied_to"].as_i64() >= time);
    ["d1", "h1", "h2"].into_iter().for_each(|node| network.kill(node));
    fs::remove_dir_all(&own).and_then(|()| fs::rename(&image, &own)).unwrap();
    network.restart("d1");
    await_subscription(&network);
    ["h1", "h2"].into_iter().for_each(|node| network.restart(node));
    let (mut sent, mut was_refused) = (0, false);
    while !was_refused || network.api("d1").post(READINGS, &json!([])).is_err() {
        let message = json!({"time": T + sent, "value": 1}).to_string();
        broker.send(Packet::Publish(Publish::new("readings/t1", QoS::AtMostOnce, message)));
        was_refused |= network.api("d1").post(READINGS, &json!([])).is_err();
        sent += 1;
        assert!(sent < 30_000, "it was never seen to rebuild");
        thread::sleep(Duration::from_millis(1));
    }
    network.await_source("d1", "has them all", |source| source["readings"] == 100_001 + sent);
}

//! Messages that a broker sends again, and that their own times do not tell apart.

use super::*;

fn pending(network: &Network) -> u64 {
    network.api("d1").get("/api/v1/gaps").unwrap()["pending"].as_u64().unwrap()
}

/// The acknowledgement is lost twice: once with the connection, and once with the depot.
#[test]
fn a_message_without_a_time_counts_once_though_the_broker_sends_it_again() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let message = Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"temperature": 4}"#);
    for (round, (pkid, dup, count)) in
        [(7, false, 1), (7, true, 1), (7, true, 1), (8, false, 2)].into_iter().enumerate()
    {
        let mut stream = accept_session(&listener, &mut Vec::new());
        send_packet(&mut stream, Packet::Publish(Publish { pkid, dup, ..message.clone() }));
        await_acknowledgement(&mut stream);
        assert_eq!(logged(&network).len(), count, "round {round}");
        if round == 1 {
            network.restart("d1");
        }
    }
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
    assert_eq!(pending(&network), 0);
}

#[test]
fn a_repeat_counts_once_though_another_of_its_fields_has_become_a_sensor() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let send = |dup| {
        let mut stream = accept_session(&listener, &mut Vec::new());
        let message = Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"humidity": 50, "temperature": 4}"#);
        send_packet(&mut stream, Packet::Publish(Publish { pkid: 1, dup, ..message }));
        await_acknowledgement(&mut stream);
        stream
    };
    let (first, file) = (send(false), network.path("fleet/sensors.csv"));
    fs::write(&file, fs::read_to_string(&file).unwrap() + "fridge/humidity,d1,humidity\n").unwrap();
    apply(&network);
    drop(first);
    send(true);
    assert_eq!(logged_values(&network), [4, 50]);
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

/// The broker has had the acknowledgement, and uses the id again. The connection fails with that message and the ping's answer in it.
#[test]
fn a_repeat_is_a_twin_until_its_broker_has_been_seen_to_go_round_its_ids() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    let message = Publish { pkid: 1, ..Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, r#"{"temperature": 4}"#) };
    for dup in [false, true] {
        let mut stream = accept_session(&listener, &mut Vec::new());
        send_packet(&mut stream, Packet::Publish(Publish { dup, ..message.clone() }));
        await_acknowledgement(&mut stream);
    }
    assert_eq!(
        (logged(&network).len(), pending(&network)),
        (1, 1),
        "it is the same bytes as after a lost acknowledgement"
    );
}

#[test]
fn a_repeat_is_a_twin_at_a_broker_that_reuses_its_ids() {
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
    assert_eq!((logged(&network).len(), pending(&network)), (2, 1));
}

/// A broker that has crashed starts from its last save. It sends that queue as it did at first, with no mark of a repeat.
#[test]
fn changed_values_count_once_though_their_broker_crashes_after_handing_them_over() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let listener = stand_in_for_broker(&mut network);
    for _ in 0..2 {
        let mut stream = accept_session(&listener, &mut Vec::new());
        for (pkid, value) in [(1, 0), (2, 1)] {
            let message = Publish::new("zigbee2mqtt/fridge", QoS::AtLeastOnce, last_seen(T, value));
            send_packet(&mut stream, Packet::Publish(Publish { pkid, ..message }));
            await_acknowledgement(&mut stream);
        }
    }
    assert_eq!(logged_values(&network), [0, 1], "the queue counts again");
}

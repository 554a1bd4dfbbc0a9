//! Messages that overtake others.

use super::*;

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
fn nor_those_in_a_long_one() {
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
fn a_message_at_qos_0_does_not_cost_those_in_a_long_queue_that_it_overtakes() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut stream = accept_session(&stand_in_for_broker(&mut network), &mut Vec::new());
    let timed = |n| (n, QoS::AtLeastOnce, Some(T + n));
    send_together(&mut stream, [(40, QoS::AtMostOnce, Some(T + 40))].into_iter().chain((0..20).map(timed)));
    send_together(&mut stream, (20..40).map(timed));
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("all are dealt with", || logged(&network).len() == 41 || letters() != json!([]));
    assert!(letters() == json!([]), "some are rejected");
}

/// Nothing shows that the second is on its way when the first is logged.
#[test]
fn a_reading_that_comes_late_counts_though_one_without_a_time_has_been_logged() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1}));
    until("it is logged", || !logged(&network).is_empty());
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2, "last_seen": T}));
    until("both are dealt with", || network.metrics("d1").contains("mqtt_messages_total 2"));
    assert_eq!(logged(&network).len(), 2, "the second is rejected");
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

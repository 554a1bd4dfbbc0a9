//! Filters that overlap or change, and retained messages.

use super::*;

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
    let mut answer = || {
        let Some(Packet::Subscribe(request)) =
            std::iter::from_fn(|| next_packet(&mut stream)).find(|it| matches!(it, Packet::Subscribe(_)))
        else {
            panic!("it does not subscribe")
        };
        let filter = request.filters[0].path.clone();
        stream.write_all(&[0x90, 3, 0, request.pkid as u8, if filter == "site/+/+" { 0x80 } else { 1 }]).unwrap();
        filter
    };
    assert_eq!([(); 5].map(|()| answer()), ["plant/#", "readings/#", "site/+/+", "site/+/door", "site/dock/+"]);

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
    let mut network = with_two_filters_for_one_topic();
    let broker = Mosquitto::start_with(&mut network, false, "allow_duplicate_messages true\n");
    if !has_version_5 {
        hide_version_5(&mut network, &broker);
    }
    (network, broker)
}

pub fn with_two_filters_for_one_topic() -> Network {
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        let values = "values = [{ path = '', sensor = 'fridge/temperature' }]";
        let mappings = format!("a = {{ topic = 'dock/#', {values} }}\nb = {{ topic = '+/door', {values} }}");
        fs::write(folder.join("mappings.toml"), mappings).unwrap();
    };
    Network::start_with(write, &["--no-sensors"])
}

/// Publishes a value on the topic that two filters share, and says how often it is logged.
pub fn times_logged(network: &Network, broker: &mut Mosquitto, value: i64) -> usize {
    broker.publish("dock/door", value);
    broker.publish("dock/next", -value);
    until("both are logged", || logged_values(network).contains(&-value));
    logged_values(network).into_iter().filter(|&it| it == value).count()
}

#[test]
fn filters_that_only_one_for_all_topics_can_join_are_joined_at_a_broker_without_mqtt_5() {
    let (mut network, mut broker) = with_filters_that_overlap(false);
    let mut values = 1..;
    assert_eq!(times_logged(&network, &mut broker, values.next().unwrap()), 1);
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

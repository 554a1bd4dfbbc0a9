//! Brokers that demand or refuse what Mosquitto by default does not.

use super::filters::with_two_filters_for_one_topic;
use super::siren::{TOPIC, retained};
use super::*;
use crate::on_site::{fleet_with_defrosts, warm_up};

/// The stand-in answers no ping, so the depot gives up after 30 s. One that kept to its own 15 s would have sent a single ping.
#[test]
fn the_depot_pings_as_often_as_the_broker_demands() {
    let mut network = with_two_filters_for_one_topic();
    let mut stream = stand_in_for_broker(&mut network).accept().unwrap().0;
    let mut bytes = BytesMut::new();
    // A CONNACK of MQTT 5, with a Server Keep Alive of 1 s.
    stream.write_all(&[0x20, 6, 0, 0, 3, 0x13, 0, 1]).unwrap();
    while !bytes.ends_with(&[0xc0, 0].repeat(4)) {
        let mut byte = [0];
        stream.read_exact(&mut byte).expect("it has not pinged four times");
        bytes.extend(byte);
    }
}

/// As RabbitMQ does.
#[test]
fn a_broker_that_hangs_up_after_each_refusal_costs_only_the_filters_that_it_refuses() {
    let mut network = with_two_filters_for_one_topic();
    let (listener, mut others) = (stand_in_for_broker(&mut network), Vec::new());
    for refused in ["#", "+/door", "dock/#"] {
        let mut stream = accept_session(&listener, &mut others);
        let Some(Packet::Subscribe(request)) = next_packet(&mut stream) else { panic!("it does not subscribe") };
        assert_eq!(Vec::from_iter(request.filters.iter().map(|it| &it.path)), [refused]);
        stream
            .write_all(&[0x90, 3, 0, request.pkid as u8, 0x80])
            .and_then(|()| stream.shutdown(Shutdown::Write))
            .unwrap();
        while next_packet(&mut stream).is_some() {}
    }
    let mut stream = accept_session(&listener, &mut others);
    assert!(matches!(next_packet(&mut stream), Some(Packet::Subscribe(it)) if it.filters[0].path == "readings/#"));
    let payload = json!([reading("fridge/temperature", T, 4)]).to_string();
    send_packet(
        &mut stream,
        Packet::Publish(Publish { pkid: 1, ..Publish::new("readings/a", QoS::AtLeastOnce, payload) }),
    );
    serve_until_acknowledged(&mut stream);
    assert_eq!(logged_values(&network), [4]);
    let letters = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert_eq!(Vec::from_iter(letters.as_array().unwrap().iter().map(|it| &it["topic"])), ["+/door", "dock/#"]);
    assert!(!network.api("d1").get("/api/v1/rejections").unwrap().to_string().contains("shared_session"));
}

fn with_a_siren(
    fleet: impl FnOnce(&std::path::Path),
    settings: impl FnOnce(&Network) -> String,
) -> (Network, Mosquitto) {
    let mut network = Network::start_with(fleet, &["--no-sensors"]);
    network.node_mut("d1").command.push(format!("--alarm-topic={TOPIC}"));
    let settings = settings(&network);
    let broker = Mosquitto::start_with(&mut network, false, &settings);
    (network, broker)
}

fn await_a_failure(network: &Network) {
    until("it counts a failure", || !network.metrics("d1").contains("tiertrack_depot_siren_failures_total 0"));
}

fn only_reading(network: &Network) -> String {
    fs::write(network.path("acl"), "topic read readings/#\n").unwrap();
    format!("acl_file {}\n", network.path("acl").display())
}

#[test]
fn a_sirens_message_that_the_broker_forbids_is_a_failure() {
    let (network, _broker) = with_a_siren(fleet_with_defrosts, only_reading);
    until("it says why", || fs::read_to_string(&network.node("d1").log).unwrap().contains("NotAuthorized"));
    await_a_failure(&network);
}

/// What the first still has on its way could otherwise come after the newer state.
#[test]
fn a_sirens_connection_that_is_given_up_is_reset_and_the_next_takes_its_place_at_the_broker() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    network.node_mut("d1").command.push(format!("--alarm-topic={TOPIC}"));
    let (listener, mut others, mut sirens) = (stand_in_for_broker(&mut network), Vec::new(), Vec::new());
    while sirens.len() < 2 {
        let mut stream = listener.accept().unwrap().0;
        if !refuses_version_5(&mut stream)
            && let Some(Packet::Connect(connect)) = next_packet(&mut stream)
        {
            stream.write_all(&[0x20, 2, 0, 0]).unwrap();
            match connect.clean_session && matches!(next_packet(&mut stream), Some(Packet::Publish(_))) {
                true => sirens.push((connect.client_id, stream)),
                false => others.push(stream),
            }
        }
    }
    assert_eq!(sirens[0].0, sirens[1].0);
    assert_eq!(sirens[0].1.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[test]
fn the_siren_sounds_though_the_list_is_too_long_for_the_broker() {
    sounds_with_a_long_list(true);
}

#[test]
fn the_siren_sounds_though_a_broker_without_mqtt_5_acknowledges_a_long_list_and_drops_it() {
    sounds_with_a_long_list(false);
}

#[test]
fn a_sirens_message_that_a_broker_without_mqtt_5_forbids_in_silence_is_a_failure() {
    let (mut network, broker) = with_a_siren(fleet_with_defrosts, only_reading);
    hide_version_5(&mut network, &broker);
    until("it says why", || fs::read_to_string(&network.node("d1").log).unwrap().contains("cannot be read back"));
    await_a_failure(&network);
}

fn sounds_with_a_long_list(has_version_5: bool) {
    let fleet = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        let lines = String::from_iter((0..40).map(|no| format!("s{no},d1,temperature\n")));
        fs::write(folder.join("sensors.csv"), format!("sensor,depot,kind\nt2,d2,door\n{lines}")).unwrap();
        fs::write(folder.join("rules.toml"), "warm = { when = 'value > 8', for = '5s' }").unwrap();
    };
    let (mut network, broker) = with_a_siren(fleet, |_| "message_size_limit 2048\n".into());
    if !has_version_5 {
        hide_version_5(&mut network, &broker);
        network.await_ready("d1");
    }
    until("all is well", || retained(&broker) == Some(json!({"open": []})));
    let warm = (0..40).flat_map(|no| [10_000, 0].map(|age| reading(&format!("s{no}"), now() - age, 15)));
    network.api("d1").post(READINGS, &warm.collect()).unwrap();
    until("it sounds", || retained(&broker).is_some_and(|it| it["open"][0]["rule"] == "warm" && it["more"] == 39));
    await_a_failure(&network);
}

#[test]
fn the_siren_sounds_though_the_broker_allows_no_retained_message() {
    for has_version_5 in [true, false] {
        let (mut network, mut broker) = with_a_siren(fleet_with_defrosts, |_| "retain_available false\n".into());
        if !has_version_5 {
            hide_version_5(&mut network, &broker);
        }
        warm_up(&network);
        broker
            .send(Packet::Subscribe(rumqttc::Subscribe { pkid: 1, ..rumqttc::Subscribe::new(TOPIC, QoS::AtMostOnce) }));
        broker.stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        until(
            "it sounds",
            || matches!(next_packet(&mut broker.stream), Some(Packet::Publish(it)) if it.payload.len() > 20),
        );
    }
}

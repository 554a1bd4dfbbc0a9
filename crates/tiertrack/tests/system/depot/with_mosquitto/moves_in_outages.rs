//! Sensors that move while one of their depots cannot hear of it.

use tiertrack::relay::{Flow, Relay};

use super::moves::{counted, place_the_fridge, share_a_broker};
use super::*;

/// Restarts a depot with no way to its hubs. Returns its true command, and what stands in that way.
pub fn strand(network: &mut Network, depot: &str) -> (Vec<String>, [Relay; 2]) {
    let (command, uplink) = (network.node(depot).command.clone(), network.relay(depot, ["h1", "h2"]));
    uplink.iter().for_each(|relay| relay.set(Flow::Cut));
    (command, uplink)
}

pub fn bring_back(network: &mut Network, depot: &str, command: Vec<String>) {
    network.node_mut(depot).command = command;
    network.restart(depot);
    network.await_source(depot, "has the fleet", |source| source["fleet"].as_u64() > Some(0));
}

/// Moves the fridge to `d2`, and waits until a depot that is linked is well past the time of that.
fn move_the_fridge(network: &Network, linked: &str) {
    place_the_fridge(network, Some("d2"));
    let time = now() + 2000;
    let is_past = |it: &serde_json::Value| it["fleet"].as_u64() > Some(0) && it["covered_to"].as_i64() > Some(time);
    network.await_source(linked, "is past the move", is_past);
}

#[test]
fn what_a_broker_sends_the_new_depot_before_that_has_heard_counts_once() {
    let (mut network, mut broker) = share_a_broker();
    network.node_mut("d1").command.pop();
    network.restart("d1");
    let (command, _uplink) = strand(&mut network, "d2");
    move_the_fridge(&network, "d1");
    let time = now();
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1, "battery": 90, "last_seen": time - 20}));
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2, "last_seen": time - 20}));
    broker.publish("readings/gateway", json!([reading("fridge/temperature", time - 10, 3)]));
    (0..2).for_each(|_| broker.publish("zigbee2mqtt/fridge", json!({"temperature": 4})));
    until("it has dealt with them", || network.metrics("d2").contains("mqtt_messages_total 5\n"));
    for _ in 0..2 {
        bring_back(&mut network, "d2", command.clone());
        network.await_source("d2", "has them", |source| source["readings"].as_u64() >= Some(5));
        assert_eq!(counted(&network), [0, 5]);
    }
}

#[test]
fn so_does_what_a_webhook_brings() {
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        fs::write(folder.join("mappings.toml"), "all = { preset = 'zigbee2mqtt', webhook = true }").unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let (command, _uplink) = strand(&mut network, "d2");
    move_the_fridge(&network, "d1");
    let message = json!({"device": "fridge", "temperature": 12, "last_seen": now()});
    for _ in 0..2 {
        assert_eq!(network.api("d2").post("/api/v1/webhooks/all", &message).unwrap()["accepted"], 0);
    }
    bring_back(&mut network, "d2", command);
    network.await_source("d2", "has it", |source| source["readings"].as_u64() > Some(0));
    assert_eq!(counted(&network), [0, 1]);

    let earlier = ["fridge", "freezer7"].map(|device| json!({"device": device, "temperature": 12, "last_seen": T}));
    let receipt = network.api("d1").post("/api/v1/webhooks/all", &json!(earlier)).unwrap();
    assert_eq!(receipt["rejected"], json!([{"index": 0, "reason": "this sensor has moved to depot d2"}]));
}

/// The old depot has not heard, so it dates each pulse too, and passes it on later. Here it is told those dates, and that of one more.
#[test]
fn a_message_without_a_time_that_both_depots_take_at_once_counts_once() {
    let (mut network, mut broker) = share_a_broker();
    network.node_mut("d1").command.pop();
    let (command, _uplink) = strand(&mut network, "d1");
    move_the_fridge(&network, "d2");
    (0..3).for_each(|_| broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1})));
    after_messages(&network, "d2", 3);
    let csv = std::io::read_to_string(network.api("d2").stream(READINGS).unwrap()).unwrap();
    let times = Vec::from_iter(csv.lines().skip(1).map(|line| line.split(',').nth(2).unwrap().parse::<i64>().unwrap()));
    let twins = [times[0] + 7, times[1] + 7, times[2] + 7, times[2] + 8].map(|it| reading("fridge/temperature", it, 1));
    assert_eq!(network.api("d1").post(READINGS, &json!(twins)).unwrap()["accepted"], 4);
    network.restart("d2");
    until("d2 has subscribed", || network.is_ready("d2") && network.metrics("d2").contains("mqtt_connected 1"));
    bring_back(&mut network, "d1", command);
    network.await_source("d2", "has been passed them", |source| source["readings"].as_u64() > Some(3));
    assert_eq!(counted(&network), [0, 4]);
}

/// The new depot would get the same bytes from a broker of its own, if the sensor had sent an equal value since. So it asks an operator.
#[test]
fn a_message_without_a_time_counts_once_if_it_waits_for_one_depot_of_a_move() {
    let (mut network, mut broker) = share_a_broker();
    network.kill("d2");
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1}));
    after_messages(&network, "d1", 1);
    move_the_fridge(&network, "d1");
    [1, 2].into_iter().for_each(|value| broker.publish("zigbee2mqtt/fridge", json!({"temperature": value})));
    let command = network.node("d2").command.clone();
    bring_back(&mut network, "d2", command[..command.len() - 1].to_vec());
    bring_back(&mut network, "d2", command);
    network.await_source("d2", "has the new ones", |source| source["readings"] == 2 && source["pending"] == 1);
    assert_eq!(network.api("r1").get("/api/v1/pending?depot=d2").unwrap()["groups"][0]["reason"], "twin");
    succeeded(network.cli("r1", &["pending", "discard", "d2"]));
    assert_eq!(counted(&network), [1, 2]);
}

/// As AWS IoT Core does, it sends ten messages a second and answers pings meanwhile. That takes longer than a silent broker is given.
#[test]
fn a_queue_that_the_broker_hands_over_slowly_counts_at_the_old_depot() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    network.kill("d1");
    move_the_fridge(&network, "d2");
    let listener = stand_in_for_broker(&mut network);
    let mut stream = accept_session(&listener, &mut Vec::new());
    let mut queue = stream.try_clone().unwrap();
    stream.set_nodelay(true).unwrap();
    thread::spawn(move || {
        for pkid in 1..=300 {
            let payload = json!([reading("fridge/temperature", T + i64::from(pkid), 4)]).to_string();
            send_packet(
                &mut queue,
                Packet::Publish(Publish { pkid, ..Publish::new("readings/a", QoS::AtLeastOnce, payload) }),
            );
            thread::sleep(Duration::from_millis(100));
        }
    });
    (0..300).for_each(|_| serve_until_acknowledged(&mut stream));
    assert_eq!(counted(&network), [300, 0]);
}

/// `d1` has heard that the fridge has left, and not that it is back. It holds these as pending, since they are from before it left.
#[test]
fn changed_values_that_are_pending_count_once_when_their_sensor_returns() {
    let (mut network, mut broker) = share_a_broker();
    let time = now() - 60_000;
    move_the_fridge(&network, "d1");
    let moved = network.await_source("d1", "has the fleet", |it| it["fleet"].as_u64() > Some(0))["fleet"].as_u64();
    let (command, _uplink) = strand(&mut network, "d1");
    await_subscription(&network);
    place_the_fridge(&network, Some("d1"));
    (1..=3).for_each(|value| broker.publish("zigbee2mqtt/fridge", json!({"temperature": value, "last_seen": time})));
    for depot in ["d1", "d2"] {
        until("it has dealt with them", || network.metrics(depot).contains("mqtt_messages_total 3\n"));
    }
    bring_back(&mut network, "d1", command);
    let fleet = network.await_source("d2", "has it back", |it| it["fleet"].as_u64() > moved)["fleet"].as_u64();
    await_fleet(&network, "d1", fleet.unwrap());
    assert_eq!(counted(&network).iter().sum::<u64>(), 3);
}

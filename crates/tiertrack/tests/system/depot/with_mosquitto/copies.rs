//! Messages that two filters match, and that wait at the broker through a fault.

use super::filters::{times_logged, with_two_filters_for_one_topic};
use super::*;

/// Five pulses wait for the depot before the fault, and five more after it. Returns how many are logged.
fn pulses_logged_after(fault: impl FnOnce(&mut Network, &mut Mosquitto)) -> usize {
    let mut network = with_two_filters_for_one_topic();
    let settings = format!("persistence true\npersistence_location {}/\n", network.path(".").display());
    let mut broker = Mosquitto::start_with(&mut network, false, &settings);
    let pulse = |broker: &mut Mosquitto| {
        (0..5).for_each(|_| broker.publish("dock/door", 7));
        broker.flush();
    };
    assert_eq!(times_logged(&network, &mut broker, 2), 1);
    network.kill("d1");
    pulse(&mut broker);
    fault(&mut network, &mut broker);
    pulse(&mut broker);
    network.restart("d1");
    await_subscription(&network);
    assert_eq!(times_logged(&network, &mut broker, 1), 1);
    logged_values(&network).into_iter().filter(|&value| value == 7).count()
}

/// Mosquitto then queues only one copy of each, until the depot is back.
#[test]
fn each_counts_once_after_a_restart_of_the_broker() {
    assert_eq!(pulses_logged_after(|network, broker| broker.restart(network)), 10);
}

#[test]
fn each_counts_once_after_the_depots_disk_is_lost() {
    assert_eq!(pulses_logged_after(|network, _| network.wipe("d1")), 10);
}

/// The broker has only MQTT 3.1.1, refuses `#`, and sends a copy for each filter. Two pulses would be the same bytes, so an operator says which.
#[test]
fn copies_count_once_at_a_broker_that_lacks_mqtt_5_and_refuses_a_filter_for_all_topics() {
    let mut network = with_two_filters_for_one_topic();
    let listener = stand_in_for_broker(&mut network);
    let mut stream = accept_session(&listener, &mut Vec::new());
    let Some(Packet::Subscribe(request)) = next_packet(&mut stream) else { panic!("it does not subscribe") };
    let mut bytes = BytesMut::from(&[0x90, 3, 0, request.pkid as u8, 0x80][..]);
    for pkid in [1, 2] {
        let copy = Publish { pkid, ..Publish::new("dock/door", QoS::AtLeastOnce, "7") };
        Packet::Publish(copy).write(&mut bytes, usize::MAX).unwrap();
    }
    stream.write_all(&bytes).unwrap();
    (0..2).for_each(|_| serve_until_acknowledged(&mut stream));
    assert_eq!(logged(&network).len(), 1);
    let rejections = network.api("d1").get("/api/v1/rejections").unwrap().to_string();
    assert!(rejections.contains("may be a copy") && rejections.contains("dock/door"), "{rejections}");
    network.await_source("d1", "has one pending", |source| source["readings"] == 1 && source["pending"] == 1);
    succeeded(network.cli("r1", &["pending", "accept", "d1"]));
    network.await_source("d1", "has both", |source| source["readings"] == 2 && source["pending"] == 0);
}

#[test]
fn a_filter_that_went_while_the_disk_was_lost_is_dropped_and_brings_no_copies() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let map = |network: &Network, topic: &str| {
        let mapping = format!("m = {{ topic = '{topic}', values = [{{ path = '', sensor = 'fridge/temperature' }}] }}");
        fs::write(network.path("fleet/mappings.toml"), mapping).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    };
    map(&network, "dock/+");
    await_fleet(&network, "d1", 1);
    let mut broker = Mosquitto::start_with(&mut network, false, "allow_duplicate_messages true\n");
    network.wipe("d1");
    map(&network, "dock/#");
    let option = network.node_mut("d1").command.pop().unwrap();
    network.restart("d1");
    await_fleet(&network, "d1", 2);
    network.node_mut("d1").command.push(option);
    network.restart("d1");
    await_subscription(&network);
    assert_eq!(times_logged(&network, &mut broker, 1), 1, "it counts for the forgotten filter too");
}

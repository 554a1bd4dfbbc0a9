//! A broker that names a session after its user, so that all of a depot's connections are one client.

use super::siren::{TOPIC, retained};
use super::*;
use crate::on_site::{await_excursion, fleet_with_defrosts, warm_up};

fn start(has_siren: bool, more_settings: impl FnOnce(&Network) -> String) -> (Network, Mosquitto) {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let command = &mut network.node_mut("d1").command;
    command.push("--mqtt-user=depot".into());
    command.extend(has_siren.then(|| format!("--alarm-topic={TOPIC}")));
    let saved = format!("persistence true\npersistence_location {}/\n", network.path("").display());
    let settings = saved + &more_settings(&network);
    let broker = Mosquitto::start_with_listener(&mut network, false, (&settings, "use_username_as_clientid true\n"));
    (network, broker)
}

fn publish(broker: &mut Mosquitto, values: std::ops::Range<i64>) {
    values.for_each(|no| broker.publish("readings/t1", reading("t1", T + no, no % 5)));
    broker.flush();
}

#[test]
fn the_siren_sounds_and_the_queue_is_kept() {
    let (mut network, mut broker) = start(true, |_| String::new());
    until("all is well", || retained(&broker) == Some(json!({"open": []})));
    network.kill("d1");
    publish(&mut broker, 0..40);
    network.restart("d1");
    await_subscription(&network);
    publish(&mut broker, 40..80);
    until("all count", || logged(&network).len() == 80);

    warm_up(&network);
    let alarm = Some(json!({"open": [await_excursion(&network, "d1", "open=true")]}));
    until("it sounds", || retained(&broker) == alarm);
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// After a hang-up, the depot looks whether another client has its name.
#[test]
fn the_queue_outlasts_a_restart_of_the_broker() {
    let (network, mut broker) = start(false, |_| String::new());
    network.pause("d1");
    publish(&mut broker, 0..40);
    broker.restart(&network);
    publish(&mut broker, 40..80);
    network.resume("d1");
    until("all count", || logged(&network).len() == 80);
}

#[test]
fn a_sirens_message_that_is_forbidden_is_a_failure_and_leaves_the_readings_their_connection() {
    let (network, mut broker) = start(true, |network| {
        fs::write(network.path("acl"), "user depot\ntopic read readings/#\nuser publisher\ntopic readings/#\n")
            .unwrap();
        format!("acl_file {}\n", network.path("acl").display())
    });
    let log = || fs::read_to_string(&network.node("d1").log).unwrap();
    until("it says why", || log().contains("NotAuthorized"));
    let failures = || {
        network
            .metrics("d1")
            .lines()
            .find_map(|it| it.strip_prefix("tiertrack_depot_siren_failures_total ")?.parse::<u32>().ok())
    };
    until("it has tried many times", || failures() >= Some(8));
    publish(&mut broker, 0..30);
    until("all count", || logged(&network).len() == 30);
    assert!(log().matches("MQTT: the broker hung up").count() <= 3, "{}", log());
}

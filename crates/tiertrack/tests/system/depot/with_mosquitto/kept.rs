//! Messages that a depot keeps for sensors that it lacks.

use std::time::Instant;

use tiertrack::relay::Flow;

use super::moves::{counted, share_a_broker};
use super::moves_in_outages::{bring_back, strand};
use super::*;

fn apply_files(network: &Network, files: &[(&str, &str)]) {
    files.iter().for_each(|(name, text)| fs::write(network.path("fleet").join(name), text).unwrap());
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

/// The depot starts with a kept message that release 0.5.0 dated ahead, as after a long queue. To wait a millisecond for each reading that
/// follows would take 40 s.
#[test]
fn a_busy_device_that_the_depot_lacks_does_not_hold_back_its_sensors() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    network.kill("d1");
    let time = now() + 58_000;
    let stranger = json!({"sensor": "motor/t", "time": time, "value": 4, "dating": "OnArrival"});
    let parts = json!([{"text": r#"{"t": 4}"#, "strangers": [stranger], "judged": []}]);
    let form = json!({"Published": ["zigbee2mqtt/motor", []]});
    let record = json!({"Kept": [now(), [{"time": time, "form": form, "fleet": 0, "parts": parts}]]});
    let line = format!("\n{:08x} {record}", crc32fast::hash(record.to_string().as_bytes()));
    fs::write(network.node("d1").data.join("strangers"), line).unwrap();
    let (mut broker, began) = (Mosquitto::start(&mut network, false), Instant::now());
    let inbox = fs::read_dir(&network.node("d1").data).unwrap().map(|it| it.unwrap().path());
    let mut inbox = inbox.filter(|it| it.to_string_lossy().contains("/inbox.0."));
    assert!(fs::read_to_string(inbox.next().unwrap()).unwrap().contains(&time.to_string()));
    (0..40).for_each(|_| broker.publish("zigbee2mqtt/motor", json!(vec![json!({"t": 4}); 1000])));
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 4}));
    until("the fridge's is logged", || !logged(&network).is_empty());
    assert!(began.elapsed() < Duration::from_secs(35), "it was held back for {:?}", began.elapsed());
}

#[test]
fn a_value_that_was_outside_its_old_names_range_counts_under_the_new_one() {
    let sensors = |name| format!("sensor,depot,kind,valid_min,valid_max\nz,d1,t,,\n{name},d1,t,-30,30\n");
    let mapping = |rule| format!("m = {{ topic = 'probe', time = 'at', values = [{{ path = 'v', {rule} }}] }}");
    let write = |folder: &std::path::Path| {
        write_fleet(folder);
        fs::write(folder.join("sensors.csv"), sensors("old")).unwrap();
        fs::write(folder.join("mappings.toml"), mapping("sensor = 'old'")).unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let (command, _uplink) = strand(&mut network, "d1");
    await_subscription(&network);
    apply_files(
        &network,
        &[("sensors.csv", &sensors("new")), ("mappings.toml", &mapping("sensor = 'new', scale = 0.1"))],
    );
    let time = now();
    for (at, value) in [(time, 20), (time + 1, 50)] {
        broker.publish("probe", json!({"at": at, "v": value, "battery": 90}));
    }
    until("it has dealt with them", || network.metrics("d1").contains("mqtt_messages_total 2\n"));
    bring_back(&mut network, "d1", command);
    until("the rejected one counts", || logged(&network).len() > 1);
    assert_eq!(crate::depot::measurements::values(&network), ["new=5", "old=20"]);
}

/// `d1` is cut off after the first of these fleets, each of devices with their depots. They all read under each later one but the last.
/// Returns how many readings `d1` and `d2` have.
fn counted_after_an_outage(fleets: &[&[(&str, &str)]]) -> Vec<u64> {
    let (mut network, mut broker) = share_a_broker();
    let place = |network: &Network, fleet: &[(&str, &str)]| {
        let rows = fleet.iter().map(|(device, depot)| format!("{device}/t,{depot},t\n"));
        let sensors = format!("sensor,depot,kind\nx,d1,t\ny,d2,t\n{}", String::from_iter(rows));
        fs::write(network.path("fleet").join("sensors.csv"), sensors).unwrap();
    };
    let await_d2 = |network: &Network, lead| {
        let time = now() + lead;
        network.await_source("d2", "is past it", |it| it["covered_to"].as_i64() > Some(time));
    };
    place(&network, fleets[0]);
    apply(&network);
    let (_, uplink) = strand(&mut network, "d1");
    await_subscription(&network);
    let (mut sent, mut version) = (0, 0);
    for (no, fleet) in fleets.iter().enumerate().skip(1) {
        place(&network, fleet);
        let said = succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        version = said.split_whitespace().last().unwrap().parse().unwrap();
        await_d2(&network, 7000);
        for (device, _) in fleet.iter().filter(|_| no + 1 < fleets.len()) {
            broker.publish(&format!("zigbee2mqtt/{device}"), json!({"t": no, "last_seen": now()}));
            sent += 1;
        }
        until("d1 has them", || network.metrics("d1").contains(&format!("mqtt_messages_total {sent}\n")));
        await_d2(&network, 4000);
    }
    uplink.iter().for_each(|relay| relay.set(Flow::Open));
    await_fleet(&network, "d1", version);
    until("they all count", || counted(&network).iter().sum::<u64>() >= sent);
    counted(&network).to_vec()
}

#[test]
fn a_visitors_kept_reading_stays_though_another_sensor_is_retired_and_added_again() {
    let (away, here) = ([("a", "d2"), ("b", "d2")], [("a", "d1"), ("b", "d1")]);
    assert_eq!(counted_after_an_outage(&[&away, &here, &[("a", "d2")], &[("a", "d2"), ("b", "d1")]]), [2, 1]);
}

#[test]
fn a_kept_reading_counts_once_though_its_sensor_comes_twice_and_is_retired() {
    let (away, here) = ([("a", "d2")], [("a", "d1")]);
    assert_eq!(counted_after_an_outage(&[&away, &here, &away, &here, &[]]), [2, 1], "one counts at both");
}

//! Sensors and mappings that a backup of the roots lacks.

use super::*;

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

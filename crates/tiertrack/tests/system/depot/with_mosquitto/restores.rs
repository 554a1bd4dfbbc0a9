//! Sensors and mappings that a backup of the roots lacks.

use super::*;

fn restore(network: &mut Network) {
    network.wipe("r1");
    network.empty_vault();
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(
        network
            .cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"]),
    );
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
    network.await_source("d1", "has it covered", |source| source["readings"] == 2);
    network.restart("d1");
    (2..600).for_each(|value| broker.publish("zigbee2mqtt/new", json!({ "temperature": value })));
    broker.publish("readings/last", "not JSON");
    await_subscription(&network);
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("all have come", || letters().to_string().contains("readings/last"));
    assert_eq!(letters().as_array().unwrap().len(), 1, "{}", letters());

    broker.publish("zigbee2mqtt/new", json!({"temperature": 600}));
    network.await_source("d1", "has them all covered", |source| source["readings"] == 601);
    let values = logged(&network).into_iter().map(|line| line.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert!(values.eq(0..=600));
}

#[test]
fn readings_of_a_sensor_that_a_backup_lacks_count_after_it_is_restored() {
    publish_after_a_restore(None);
}

#[test]
fn so_do_those_of_a_mapping_that_the_backup_lacks() {
    publish_after_a_restore(Some(""));
}

#[test]
fn so_do_those_that_the_backups_mapping_does_not_find() {
    let old = r#"[old]
        topic = "zigbee2mqtt/+device"
        values = [{ path = "humidity", sensor = "{device}/humidity" }]"#;
    publish_after_a_restore(Some(old));
}

#[test]
fn they_do_not_also_count_under_the_name_that_the_backups_mapping_gives_them() {
    let old = r#"[old]
        topic = "zigbee2mqtt/+device"
        values = [{ path = "temperature", sensor = "fridge/temperature" }]"#;
    publish_after_a_restore(Some(old));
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
    network.empty_vault();
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(
        network
            .cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"]),
    );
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

/// The depot reads the topic `new`, and the folder has `old`. The hubs are left stopped.
fn found_anew_from_an_older_folder() -> (Network, Mosquitto) {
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
    network.empty_vault();
    network.node_mut("r1").command.push("--trust-disk".into());
    network.restart("r1");
    crate::roots::rolling_forward::accept_epoch(&network);
    (network, broker)
}

fn start_the_hubs(network: &mut Network) {
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
}

#[test]
fn applying_that_folder_before_any_depot_is_back_is_not_taken_for_no_change() {
    let (mut network, mut broker) = found_anew_from_an_older_folder();
    network.await_ready("r1");
    let said = succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    assert!(said.contains("change mappings"), "the root's own history has the newer mapping: {said}");
    start_the_hubs(&mut network);
    until("the old topic is read", || {
        broker.publish("old", 2);
        logged_values(&network).contains(&2)
    });
}

#[test]
fn a_depot_keeps_its_own_mapping_under_roots_that_are_founded_anew_from_an_older_folder() {
    let (mut network, mut broker) = found_anew_from_an_older_folder();
    start_the_hubs(&mut network);
    broker.publish("new", 1);
    until("it is still read", || logged_values(&network).contains(&1));

    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    until("the old topic is read once that folder is applied", || {
        broker.publish("old", 2);
        logged_values(&network).contains(&2)
    });
}

/// A backup has a sensor at `d2`, which hears the same broker as `d1`. It reads once before each of these placings, and once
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
    // Each stay that has ended checks its own pending readings before it is released, so after several moves the depots settle in turn.
    let sent_at = now();
    for depot in ["d2", "d1"].into_iter().filter(|_| placings.len() > 1) {
        network
            .await_source(depot, "has settled", |it| it["covered_to"].as_i64() > Some(sent_at) && it["pending"] == 0);
    }
    let time = now() + 10_000;
    let count_at = |depot| {
        let source = network.await_source(depot, "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
        source["readings"].as_u64().unwrap() as usize
    };
    ["d1", "d2"].map(count_at)
}

#[test]
fn a_reading_on_a_shared_broker_counts_once_after_a_restore_from_before_its_sensors_move() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d1"], false), [2, 0]);
}

#[test]
fn so_it_does_if_a_mapping_reads_it() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d1"], true), [2, 0]);
}

#[test]
fn so_it_does_if_the_sensor_is_moved_to_where_the_backup_had_it_and_away_again() {
    assert_eq!(undo_a_move_on_a_shared_broker(&["d2", "d1"], false).iter().sum::<usize>(), 3);
}

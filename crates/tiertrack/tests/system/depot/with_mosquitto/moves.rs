//! Sensors that move between depots, which may share a broker.

use tiertrack_query::Record;

use super::*;

/// Changes the depot of `fridge/temperature`, or retires it.
pub fn place_the_fridge(network: &Network, depot: Option<&str>) {
    let line = depot.map_or(String::new(), |depot| format!("fridge/temperature,{depot},temperature\n"));
    fs::write(network.path("fleet/sensors.csv"), format!("sensor,depot,kind\nt1,d1,door\nt2,d2,door\n{line}")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

/// `d1` has the fridge, and both depots read it from one broker.
pub fn share_a_broker() -> (Network, Mosquitto) {
    let write = |folder: &std::path::Path| {
        write_mapped_fleet(folder);
        fs::write(folder.join("mappings.toml"), "[all]\npreset = 'zigbee2mqtt'").unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let broker = Mosquitto::start(&mut network, false);
    let option = network.node("d1").command.last().unwrap().clone();
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    network.await_ready("d2");
    until("d2 has subscribed", || network.metrics("d2").contains("tiertrack_depot_mqtt_connected 1"));
    (network, broker)
}

/// Two readings wait for `d1` while the fridge leaves it. It hears of that before it has its broker again.
fn queue_while_the_fridge_leaves(to: Option<&str>) -> (Network, Mosquitto) {
    let (mut network, mut broker) = share_a_broker();
    let option = network.node_mut("d1").command.pop().unwrap();
    network.restart("d1");
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1, "battery": 90, "last_seen": now()}));
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 2}));
    after_messages(&network, "d2", 2);
    place_the_fridge(&network, to);
    let moved_by = now() + 1500;
    await_new_fleet(&network);
    network.await_source("d1", "is past the move", |it| it["covered_to"].as_i64() > Some(moved_by));
    network.node_mut("d1").command.push(option);
    network.restart("d1");
    (network, broker)
}

/// Waits until both depots have a later fleet than the first.
fn await_new_fleet(network: &Network) {
    let has_it = |source: &serde_json::Value| source["fleet"].as_u64() > Some(0);
    ["d1", "d2"].into_iter().for_each(|depot| drop(network.await_source(depot, "has the fleet", has_it)));
}

/// The message without a time is dated on arrival, and so after the retirement. It may be from before, which only an operator can say.
#[test]
fn a_reading_that_was_queued_before_its_sensor_was_retired_counts() {
    let (network, _broker) = queue_while_the_fridge_leaves(None);
    let (source, dead_letters) = after_messages(&network, "d1", 2);
    assert_eq!((&source["readings"], &source["pending"], dead_letters.len()), (&json!(1), &json!(1), 0));
    succeeded(network.cli("r1", &["pending", "accept", "d1"]));
    network.await_source("d1", "has both", |source| source["readings"] == 2 && source["pending"] == 0);
}

/// Waits until neither depot has a pending reading, and returns how many count at each.
pub fn counted(network: &Network) -> [u64; 2] {
    let time = now();
    let is_settled = |it: &serde_json::Value| it["covered_to"].as_i64() > Some(time + 2000) && it["pending"] == 0;
    let snapshot =
        network.await_snapshot("nothing is pending", |it| (0..2).all(|depot| is_settled(&it["sources"][depot])));
    [0, 1].map(|depot| snapshot["sources"][depot]["readings"].as_u64().unwrap())
}

/// The message without a time is dated on arrival, and so after the move. It may have waited since before that.
#[test]
fn a_queue_that_a_depot_gets_only_after_it_has_reported_the_move_is_passed_on() {
    let (network, _broker) = queue_while_the_fridge_leaves(Some("d2"));
    let letters = after_messages(&network, "d1", 2).1;
    assert!(letters.is_empty(), "{letters:?}");
    assert_eq!(counted(&network), [0, 2]);
}

/// It is off during the move, and its queue is far more than the broker sends ahead of acknowledgements.
#[test]
fn the_old_depot_takes_its_queue_before_it_reports_the_move() {
    let (mut network, mut broker) = share_a_broker();
    network.kill("d1");
    (0..3000).for_each(|n| broker.publish("zigbee2mqtt/fridge", json!({"temperature": n, "last_seen": T + n})));
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": -1}));
    after_messages(&network, "d2", 3001);
    place_the_fridge(&network, Some("d2"));
    let time = now();
    network.await_source("d2", "is past the move", |source| source["covered_to"].as_i64() > Some(time + 1500));
    network.restart("d1");
    assert!(after_messages(&network, "d1", 3001).1.is_empty());
    let start = now();
    network.api("d2").post(READINGS, &json!([reading("fridge/temperature", T - 1, 0)])).unwrap();
    assert_eq!(counted(&network), [3000, 2]);
    network.kill("d1");
    let log = tiertrack_log::DiskLog::open(&network.node("d1").data).unwrap();
    let mut batches = log.reader().scan(-1, i64::MAX).unwrap().map(Result::unwrap);
    let release = batches.find(|it| it.others.iter().any(|it| matches!(it, Record::Release(_)))).unwrap();
    assert!(release.logged_at - start < 10_000, "it has waited out the time that a broker is given");
}

#[test]
fn each_reading_on_a_shared_broker_counts_once_while_its_sensor_goes_to_and_fro_and_depots_are_killed() {
    let (mut network, mut broker) = share_a_broker();
    let (is_over, mut sent) = (AtomicBool::new(false), 0);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) && sent < 10_000 {
                sent += 1;
                broker.publish("zigbee2mqtt/fridge", json!({"temperature": sent, "last_seen": now()}));
                thread::sleep(Duration::from_millis(10));
            }
        });
        for (depot, killed) in [("d2", None), ("d1", Some("d2")), ("d2", Some("d2")), ("d1", Some("h2"))] {
            thread::sleep(Duration::from_secs(4));
            killed.into_iter().for_each(|node| network.kill(node));
            place_the_fridge(&network, Some(depot));
            thread::sleep(Duration::from_secs(3));
            killed.into_iter().for_each(|node| network.restart(node));
        }
        thread::sleep(Duration::from_secs(5));
        is_over.store(true, Relaxed);
    });
    until("all count", || counted(&network).iter().sum::<u64>() >= sent);
    assert_eq!(counted(&network).iter().sum::<u64>(), sent);
}

#[test]
fn what_has_counted_at_a_sensors_old_depot_does_not_count_again_from_the_queue_of_its_new_one() {
    let (mut network, mut broker) = share_a_broker();
    network.kill("d2");
    let start = now() - 60_000;
    let mut publish = |n: i64| broker.publish("zigbee2mqtt/fridge", json!({"temperature": n, "last_seen": start + n}));
    (0..3).for_each(&mut publish);
    assert_eq!(after_messages(&network, "d1", 3).0["readings"], 3);
    // This one is late, but no depot has it.
    network.kill("d1");
    publish(3);
    place_the_fridge(&network, Some("d2"));
    let option = network.node_mut("d2").command.pop().unwrap();
    network.restart("d2");
    network.await_source("d2", "has the fleet", |source| source["fleet"].as_u64() > Some(0));
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    let (source, dead_letters) = after_messages(&network, "d2", 4);
    assert_eq!((&source["readings"], &source["pending"], dead_letters.len()), (&json!(0), &json!(4), 0));
    network.restart("d1");
    assert_eq!(counted(&network), [4, 0]);
}

#[test]
fn a_sensor_that_comes_back_to_a_depot_that_was_off_has_each_queued_reading_counted_once() {
    for d2_takes_the_first in [false, true] {
        let (mut network, mut broker) = share_a_broker();
        let option = network.node_mut("d1").command.pop().unwrap();
        network.kill("d1");
        if d2_takes_the_first {
            network.node_mut("d2").command.pop();
        }
        network.restart("d2");
        let mut publish = |n| broker.publish("zigbee2mqtt/fridge", json!({"temperature": n, "last_seen": now()}));
        publish(1);
        if !d2_takes_the_first {
            after_messages(&network, "d2", 1);
        }
        place_the_fridge(&network, Some("d2"));
        let moved = network.await_source("d2", "has the fleet", |it| it["fleet"].as_u64() > Some(0))["fleet"].as_u64();
        if d2_takes_the_first {
            network.node_mut("d2").command.push(option.clone());
            network.restart("d2");
        }
        publish(2);
        after_messages(&network, "d2", 2);
        place_the_fridge(&network, Some("d1"));
        network.restart("d1");
        network.await_source("d1", "has the fleet", |source| source["fleet"].as_u64() > moved);
        network.node_mut("d1").command.push(option);
        network.restart("d1");
        assert!(after_messages(&network, "d1", 2).1.is_empty());
        assert_eq!(counted(&network).iter().sum::<u64>(), 2);
    }
}

/// Moves a sensor, and returns whether a reading counts once that is over ten seconds newer than its last at the old depot.
fn counts_after_a_move_from_a_busy_depot(is_older_than_the_move: bool) -> bool {
    let sensors = |depot: &str| {
        let lines = String::from_iter((0..200).map(|no| format!("s{no},d1,door\n")));
        format!("sensor,depot,kind\nt1,d1,door\nt2,d2,door\n{lines}van/temperature,{depot},temperature\n")
    };
    let (network, mut broker) = share_a_broker();
    let place = |depot, after| {
        fs::write(network.path("fleet/sensors.csv"), sensors(depot)).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        network.await_source(depot, "has the fleet", |source| source["fleet"].as_u64() > after)["fleet"].as_u64()
    };
    let fleet = place("d1", Some(0));
    for _ in 0..3 {
        let (time, names) = (now(), (0..200).map(|no| format!("s{no}")).chain(["van/temperature".to_owned()]));
        let batch = names.map(|name| reading(&name, time - 10_000, 1)).chain([reading("t1", time + 55_000, 1)]);
        network.api("d1").post("/api/v1/readings", &json!(Vec::from_iter(batch))).unwrap();
        network.await_source("d1", "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
    }
    let before = now();
    place("d2", fleet);
    broker.publish(
        "zigbee2mqtt/van",
        json!({"temperature": 1, "last_seen": if is_older_than_the_move { before } else { now() }}),
    );
    after_messages(&network, "d2", 1);
    counted(&network).iter().sum::<u64>() == 3 * 202 + 1
}

#[test]
fn another_sensors_fast_clock_does_not_cost_a_moved_sensor_its_next_readings() {
    assert!(counts_after_a_move_from_a_busy_depot(false));
}

#[test]
fn a_moved_sensors_reading_from_just_before_its_move_counts() {
    assert!(counts_after_a_move_from_a_busy_depot(true), "it is rejected");
}

#[test]
fn a_reading_from_a_fast_clock_that_has_counted_does_not_count_again_after_its_sensors_move() {
    let (mut network, mut broker) = share_a_broker();
    let option = network.node_mut("d2").command.pop().unwrap();
    network.restart("d2");
    network.await_ready("d2");
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1, "last_seen": now() + 55_000}));
    network.await_source("d1", "has it covered", |source| source["readings"] == 1);
    place_the_fridge(&network, Some("d2"));
    await_new_fleet(&network);
    network.node_mut("d2").command.push(option);
    network.restart("d2");
    after_messages(&network, "d2", 1);
    assert_eq!(counted(&network), [1, 0]);
}

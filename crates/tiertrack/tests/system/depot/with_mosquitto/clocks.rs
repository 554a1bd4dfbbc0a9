//! Readings that are ahead of the depot's clock.

use super::*;

/// It is over TLS, with a certificate that is valid from 1975.
#[test]
fn a_depot_that_boots_in_1970_loses_nothing_that_its_broker_kept() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, true);
    network.kill("d1");
    let start = now();
    (0..50).for_each(|n| broker.publish("readings/t1", json!({ "time": start + n, "value": n })));
    network.restart_with_clock("d1", unset());
    network.await_source("d1", "has every reading covered", |source| source["readings"] == 50);
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

/// A clock that stood still while the machine was off fits the log, so a depot that is cut off cannot rule that out.
#[test]
fn a_reading_from_the_future_blocks_nothing_and_stays_pending_once_the_root_confirms_the_time() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now();
    broker.publish("readings/door1", json!({ "time": time + 3_600_000, "value": 1 }));
    broker.publish("readings/t1", json!({ "time": time, "value": 1 }));
    until("the true one is logged", || logged(&network) == [format!("t1,{time},1")]);
    assert!(network.metrics("d1").contains("mqtt_unusable_total 0"));
    network.restart("d1");
    await_subscription(&network);
    network.restart("h1");
    network
        .await_source("d1", "keeps the other", |it| it["readings"] == 1 && it["pending"] == 1 && it["stale"] == false);
    assert_eq!(logged(&network), [format!("t1,{time},1")]);
}

/// Release 0.3.0 left it. One of its readings is false.
#[test]
fn a_spool_is_taken_in_and_holds_up_no_message_while_it_cannot_be_read() {
    let mut network = Network::start();
    let (spool, copy) = (network.node("d1").data.join("spool"), network.node("d1").data.join("spool.copy"));
    let line = |json: String| format!("\n\n{:08x} {json}", crc32fast::hash(json.as_bytes())).repeat(2);
    let lines = [T, now() + 3_600_000].map(|time| line(json!(["door1", time, 1000]).to_string()));
    fs::write(&copy, lines.concat()).and_then(|()| fs::create_dir(&spool)).unwrap();
    let mut broker = Mosquitto::start(&mut network, false);
    for count in 1..=3 {
        broker.publish("readings/t1", json!({ "time": T + count, "value": 1 }));
        network.await_source("d1", "has it covered", |source| source["readings"] == count);
    }
    assert!(network.metrics("d1").contains("mqtt_messages_total 3"));
    fs::remove_dir(&spool).unwrap();
    until("the spool is gone", || !copy.exists());
    network
        .await_source("d1", "has judged both", |it| it["readings"] == 4 && it["rejecting"] == json!(["wrong_clock"]));
}

/// The sensors are right, and the depot's clock is corrected while it is still cut off.
#[test]
fn readings_that_a_slow_clock_took_for_early_count_once_it_is_put_right() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now() + 600_000;
    (0..3).for_each(|n| broker.publish("readings/t1", json!({ "time": time + n, "value": n })));
    until("they are kept", || network.metrics("d1").contains("mqtt_messages_total 3"));
    assert!(logged(&network).is_empty());
    network.restart_with_clock("d1", 600_000);
    await_subscription(&network);
    broker.publish("readings/t1", json!({ "time": time + 3, "value": 3 }));
    until("all are logged", || logged(&network).len() == 4);
    assert!(BTreeSet::from_iter(logged(&network)).into_iter().eq((0..4).map(|n| format!("t1,{},{n}", time + n))));
}

/// The gateway's clock was fast for a while, and the depot stays cut off until the first of those times has come.
#[test]
fn a_reading_that_was_kept_for_the_clock_shuts_out_no_true_one() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let time = now() + 600_000;
    for (time, value) in [(time, 1), (time + 60_000, 3)] {
        broker.publish("readings/t1", json!({ "time": time, "value": value }));
    }
    until("they are kept", || network.metrics("d1").contains("mqtt_messages_total 2"));
    network.restart_with_clock("d1", 600_000);
    await_subscription(&network);
    until("the first is logged", || !logged(&network).is_empty());
    broker.publish("readings/t1", json!({ "time": time + 1, "value": 2 }));
    let letters = || network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    until("it is dealt with", || logged_values(&network).contains(&2) || letters() != json!([]));
    assert_eq!(letters(), json!([]));
}

#[test]
fn many_readings_from_the_future_hold_up_no_message() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let ahead = now() + 3_600_000;
    for part in 0..90 {
        let readings = (0..3000).map(|n| json!({ "time": ahead + part * 3000 + n, "value": 1 }));
        broker.publish("readings/door1", json!(Vec::from_iter(readings)));
    }
    broker.publish("readings/t1", json!({ "time": T, "value": 1 }));
    until("the true one is logged", || logged(&network).len() == 1);
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    until("all are logged", || logged(&network).len() == 270_001);
}

#[test]
fn a_reading_from_the_future_does_not_cost_the_rest_of_a_message_that_could_not_be_logged() {
    let mut network = Network::start();
    let filler = (0..3000).map(|n| reading("door1", T + n, n * 7919 % 1000)).collect::<serde_json::Value>();
    network.api("d1").post(READINGS, &filler).unwrap();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    network.limit_file_size("d1", Some(4096));
    broker.publish("readings/t1", json!([{"time": T, "value": 1}, {"time": now() + 3_600_000, "value": 2}]));
    until("the depot has failed to log it", || !network.metrics("d1").contains("log_failures_total 0"));
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    until("it has come again", || network.metrics("d1").contains("mqtt_messages_total 1"));
    assert_eq!(network.api("d1").get("/api/v1/mqtt/unusable").unwrap(), json!([]));
}

#[test]
fn kept_readings_count_in_order_of_time_however_many_came_between_them() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    await_subscription(&network);
    let ahead = now() + 3_600_000;
    broker.publish("readings/t1", json!({ "time": ahead + 2, "value": 2 }));
    broker.publish("readings/t1", json!({ "time": ahead + 1, "value": 1 }));
    for part in 0..90 {
        let readings = (0..3000).map(|n| json!({ "time": ahead + part * 3000 + n, "value": 1 }));
        broker.publish("readings/door1", json!(Vec::from_iter(readings)));
    }
    until("they are kept", || network.metrics("d1").contains("mqtt_messages_total 92"));
    broker.publish("readings/t1", json!({ "time": ahead, "value": 0 }));
    until("so is the last", || network.metrics("d1").contains("mqtt_messages_total 93"));
    network.restart_with_clock("d1", 3_900_000);
    await_subscription(&network);
    until("all are logged", || logged(&network).len() == 270_003);
    let own = logged(&network).into_iter().filter(|row| row.starts_with("t1,"));
    assert!(own.eq((0..3).map(|n| format!("t1,{},{n}", ahead + n))));
}

/// The depot boots an hour fast with no hub, dates a message of the fridge, and then hears the root.
fn date_by_a_fast_clock() -> (Network, Mosquitto) {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart_with_clock("d1", 3_600_000);
    await_subscription(&network);
    broker.publish("zigbee2mqtt/fridge", json!({"temperature": 1}));
    until("it is logged", || !logged(&network).is_empty());
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    let time = now();
    network.await_source("d1", "has reported", |source| source["covered_to"].as_i64() > Some(time + 3000));
    (network, broker)
}

#[test]
fn messages_without_times_that_follow_one_dated_by_a_fast_clock_get_true_times() {
    let (network, mut broker) = date_by_a_fast_clock();
    let start = now();
    (2..=50).for_each(|value| broker.publish("zigbee2mqtt/fridge", json!({ "temperature": value })));
    assert!(after_messages(&network, "d1", 50).1.is_empty());
    assert_eq!(logged_values(&network), Vec::from_iter(1..=50));
    let times =
        Vec::from_iter(logged(&network).iter().map(|row| row.split(',').nth(1).unwrap().parse::<i64>().unwrap()));
    assert!(times[1..].is_sorted() && times[1] >= start - 1000 && times[49] <= now(), "{times:?}");
}

/// The depot stopped before its acknowledgement left, and by its new clock the reading is under a minute ahead.
#[test]
fn a_repeat_of_a_kept_reading_counts_once_and_shuts_out_no_earlier_one() {
    let mut network = Network::start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let (listener, time) = (stand_in_for_broker(&mut network), now() + 600_000);
    let send = |stream: &mut TcpStream, pkid, dup, time: i64| {
        let message = Publish::new("readings/t1", QoS::AtLeastOnce, json!({"time": time, "value": pkid}).to_string());
        send_packet(stream, Packet::Publish(Publish { pkid, dup, ..message }));
        await_acknowledgement(stream);
    };
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, 1, false, time + 60_000);
    network.restart_with_clock("d1", 600_000);
    let mut stream = accept_session(&listener, &mut Vec::new());
    send(&mut stream, 1, true, time + 60_000);
    send(&mut stream, 2, false, time);
    assert_eq!(logged_values(&network), [1, 2]);
}

#[test]
fn readings_that_are_destroyed_in_the_spool_are_listed_as_lost_once() {
    let mut network = Network::start();
    let _broker = Mosquitto::start(&mut network, false);
    network.kill("d1");
    for name in ["spool", "spool.copy"] {
        fs::write(network.node("d1").data.join(name), [0; 100]).unwrap();
    }
    for _ in 0..2 {
        network.restart("d1");
        await_subscription(&network);
        let time = network.log("d1", "t1", 1.0);
        let source = network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(time));
        assert_eq!((source["lost"].as_array().unwrap().len(), &source["reset_at"]), (1, &json!(null)), "{source}");
    }
    network.await_source("d1", "has both readings", |source| source["readings"] == 2);
}

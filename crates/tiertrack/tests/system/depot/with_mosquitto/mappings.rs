//! Gateways' own messages.

use super::*;

#[test]
fn mappings_that_are_applied_while_it_runs_bring_their_topics_and_take_them_away() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let state = |value: i64| json!({"temperature": value, "linkquality": 99}).to_string();
    broker.send(Packet::Publish(Publish {
        retain: true,
        ..Publish::new("zigbee2mqtt/fridge", QoS::AtMostOnce, state(-1))
    }));
    write_mapped_fleet(&network.path("fleet"));
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    until("the depot has subscribed, and has logged an uplink once", || {
        broker.publish("application/17c8/device/0101010101010101/event/up", chirpstack("up"));
        logged(&network) == ["freezer7/temperature,1767582000123,-18.7"]
    });

    // A burst with no times, at QoS 0, as Zigbee2MQTT sends by default.
    broker.publish("zigbee2mqtt/bridge/state", "online");
    (0..200).for_each(|n| broker.send(Packet::Publish(Publish::new("zigbee2mqtt/fridge", QoS::AtMostOnce, state(n)))));
    network.await_source("d1", "has every reading covered", |source| source["readings"] == 201);
    let values =
        logged(&network).into_iter().skip(1).map(|row| row.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert!(values.eq(0..200));

    fs::write(
        network.path("fleet/mappings.toml"),
        "own = { topic = 'own', values = [{ path = '', sensor = 'fridge/temperature' }] }",
    )
    .unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let mut await_own = |value: &str| {
        until("the new mapping is in use", || {
            broker.publish("zigbee2mqtt/other", if value == "8" { "not for the depot" } else { "{\"a\": 1}" });
            broker.publish("own", value);
            logged(&network).last().unwrap().ends_with(&format!(",{value}"))
        });
        network.api("d1").get("/api/v1/mqtt/unusable").unwrap().to_string()
    };
    await_own("7");
    assert!(!await_own("8").contains("not for the depot"));
}

#[test]
fn killing_the_depot_loses_no_mapped_uplink_and_counts_none_twice() {
    const COUNT: i64 = 3000;
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let (start, mut uplink) = (now() - 100_000, chirpstack("up"));
    thread::scope(|scope| {
        scope.spawn(|| {
            for n in 0..COUNT {
                (uplink["time"], uplink["object"]["temperature"]) =
                    (tiertrack::utc::rfc3339(start + n).into(), n.into());
                broker.publish("application/17c8/device/0101010101010101/event/up", &uplink);
                thread::sleep(Duration::from_millis(2));
            }
        });
        for _ in 0..3 {
            network.restart("d1");
            await_subscription(&network);
        }
    });
    network.await_source("d1", "has every reading covered", |source| source["readings"] == COUNT);
    assert!(logged(&network).into_iter().eq((0..COUNT).map(|n| format!("freezer7/temperature,{},{n}", start + n))));
}

#[test]
fn a_part_of_the_depots_own_topics_that_a_mapping_ignores_has_no_readings() {
    let mut network = Network::start();
    let values = r#"values = [{ path = "value", sensor = "{path}" }]"#;
    let ignore = "ignore = ['readings/setpoint/#', '#/set']";
    fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = 'readings/#path'\n{ignore}\n{values}"))
        .unwrap();
    apply(&network);
    let mut broker = Mosquitto::start(&mut network, false);
    for (topic, value) in [("readings/setpoint/t1", 1), ("readings/t1/set", 2), ("readings/t1", 3)] {
        broker.publish(topic, json!({"time": T + value, "value": value}));
    }
    assert!(after_messages(&network, "d1", 3).1.is_empty());
    assert_eq!(logged_values(&network), [3]);
}

#[test]
fn a_mapping_whose_topic_is_wide_does_not_swallow_the_depots_own_json() {
    for ignore in ["", "ignore = ['readings/#']"] {
        let mut network = Network::start();
        let values = r#"values = [{ path = "*", sensor = "{key}" }]"#;
        fs::write(network.path("fleet/mappings.toml"), format!("[m]\ntopic = '+/+'\n{ignore}\n{values}")).unwrap();
        apply(&network);
        let mut broker = Mosquitto::start(&mut network, false);
        broker.publish("readings/t1", json!({"time": T, "value": 1}));
        broker.publish("readings/gateway", json!([reading("t1", T + 1, 2)]));
        broker.publish("other/t1", json!({"time": T + 2, "value": 3}));
        broker.publish("readings/lamp", json!({"battery": 90}));
        broker.publish("dock/probe", json!({"t1": 4}));
        assert!(after_messages(&network, "d1", 5).1.is_empty());
        assert_eq!(logged_values(&network), [1, 2, 4], "{ignore}");
    }
}

#[test]
fn another_topic_that_was_queued_for_a_mapping_is_no_reading_once_that_has_changed() {
    let mut network = Network::start();
    let mut broker = Mosquitto::start(&mut network, false);
    let map = |network: &Network, wildcard: char| {
        let values = r#"values = [{ path = "value", sensor = "{device}" }]"#;
        let text = format!("[m]\ntopic = 'site/{wildcard}device/state'\ntime = 'time'\n{values}");
        fs::write(network.path("fleet/mappings.toml"), text).unwrap();
        apply(network);
    };
    map(&network, '#');
    until("it is logged", || {
        broker.publish("site/t1/state", json!({"time": T, "value": 1}));
        !logged(&network).is_empty()
    });
    let option = network.node_mut("d1").command.pop().unwrap();
    network.restart("d1");
    broker.publish("site/setpoint/t1", json!({"time": T + 2, "value": 4}));
    broker.publish("site/t1/state", json!({"time": T + 1, "value": 14}));
    map(&network, '+');
    network.node_mut("d1").command.push(option);
    network.restart("d1");
    await_subscription(&network);
    until("one more is logged", || logged(&network).len() > 1);
    assert_eq!(logged(&network), [format!("t1,{T},1"), format!("t1,{},14", T + 1)]);
}

#[test]
fn housekeeping_is_listed_and_raises_no_alarm() {
    let mut network = Network::start_with(write_mapped_fleet, &["--no-sensors"]);
    let mut broker = Mosquitto::start(&mut network, false);
    let messages = [
        ("zigbee2mqtt/fridge/action", "single"),
        ("zigbee2mqtt/fridge", ""),
        ("readings/old", ""),
        ("zigbee2mqtt/bridge/state", "online"),
    ];
    messages.into_iter().for_each(|(topic, payload)| broker.publish(topic, payload));
    assert!(after_messages(&network, "d1", 4).1.is_empty());
    let seen = network.api("d1").get("/api/v1/rejections").unwrap();
    let mut names = Vec::from_iter(seen["unused_fields"].as_array().unwrap().iter().flat_map(|it| it["name"].as_str()));
    names.sort_unstable();
    assert_eq!(
        (&seen["reasons"], &names[..]),
        (&json!([]), &["topic zigbee2mqtt/bridge/#", "topic zigbee2mqtt/fridge/action"][..])
    );
}

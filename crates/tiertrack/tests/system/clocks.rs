//! Nodes whose clocks are wrong. Five years is past the end of every certificate.

use rustix::process::Signal;
use serde_json::json;

use crate::common::wrong_clock::{YEAR, shim, unset};
use crate::common::{Network, eventually, now, refusal};

/// Logs a reading, and waits for an answer that covers it. All times must be true.
fn assert_current(network: &Network) {
    network.await_ready("d1");
    let before = now();
    let logged_at = network.log("d1", "t1", 1.0);
    assert!((logged_at - before).abs() < 600_000, "logged at {logged_at}");
    let snapshot = network.await_snapshot("d1 is covered and fresh", |snapshot| {
        let source = &snapshot["sources"][0];
        source["covered_to"].as_i64() >= Some(logged_at) && source["stale"] == false
    });
    assert!((snapshot["time"].as_i64().unwrap() - now()).abs() < 600_000, "{snapshot}");
}

/// Waits until the alarm `clock` names just these, in order of name.
fn await_named(network: &Network, nodes: &[&str]) {
    eventually(&format!("`clock` names {nodes:?}"), || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        let standing = alarms["active"].as_array()?.iter().filter(|alarm| alarm["kind"] == "clock");
        let mut named = Vec::from_iter(
            standing.filter_map(|it| ["root", "hub", "depot"].iter().find_map(|role| it[role].as_str())),
        );
        named.sort_unstable();
        (named == nodes).then_some(())
    });
}

#[test]
fn a_depot_whose_clock_does_not_fit_its_log_waits_for_a_hub_and_then_keeps_true_time() {
    let mut network = Network::start();
    for error in [5 * YEAR, unset()] {
        ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
        network.restart_with_clock("d1", error);
        let (api, batch) = (network.api("d1"), json!([{ "sensor": "t1", "time": now(), "value": 1 }]));
        assert_eq!(refusal(api.post("/api/v1/readings", &batch)), 503);
        assert_eq!(refusal(api.post("/write", &json!("no date can be given"))), 503);
        assert!(!network.is_ready("d1"));
        network.restart("h1");
        assert_current(&network);

        // A sensor on the same machine has the same wrong clock, and must not shut out its own later readings.
        let batch = json!([{ "sensor": "door1", "time": now() + error, "value": 1 }]);
        assert_eq!(api.post("/api/v1/readings", &batch).unwrap()["accepted"], 0);
        network.log("d1", "door1", 0.0);
    }
    network.restart("d1");
    assert_current(&network);
}

#[test]
fn a_lone_root_that_restarts_with_a_wrong_clock_keeps_the_time_and_is_named() {
    let mut network = Network::start();
    for error in [5 * YEAR, unset(), 3_600_000] {
        network.restart_with_clock("r1", error);
        assert_current(&network);
    }
    await_named(&network, &["r1"]);
}

#[test]
fn roots_that_boot_years_out_take_the_time_from_their_leader() {
    let mut network = Network::start_with(crate::common::write_fleet, &["--no-sensors", "--roots", "3"]);
    for (root, error) in [("r1", 5 * YEAR), ("r2", unset()), ("r3", -2 * YEAR)] {
        network.await_ready(root);
        network.reboot_with_clock(root, error);
        let answers = eventually("it answers", || network.api(root).get("/api/v1/answers").ok());
        assert!((answers["time"].as_i64().unwrap() - now()).abs() < 600_000, "{answers}");
    }
    assert_current(&network);
}

#[test]
fn a_hub_that_boots_years_out_carries_on() {
    let mut network = Network::start();
    network.kill("h2");
    for error in [5 * YEAR, unset()] {
        network.restart_with_clock("h1", error);
        assert_current(&network);
    }
}

#[test]
fn the_alarm_names_each_machine_whose_clock_is_wrong_until_it_is_right() {
    let mut network = Network::start_with(crate::common::write_fleet, &["--no-sensors", "--roots", "3"]);
    for (node, error) in [("r2", 8000), ("h1", -8000), ("h2", 3000), ("d1", -8000), ("d2", 8000), ("d3", 3000)] {
        network.restart_with_clock(node, error);
    }
    await_named(&network, &["d1", "d2", "h1", "r2"]);
    ["r2", "h1", "d1", "d2"].into_iter().for_each(|node| network.restart(node));
    await_named(&network, &[]);
}

#[test]
fn a_rebooted_root_whose_clock_is_far_out_says_why_it_cannot_answer_until_that_is_accepted() {
    let (mut network, error) = (Network::start(), 100 * 86_400_000);
    let viewer = network.api("r1").post("/api/v1/tokens", &json!({"name": "viewer", "role": "view"})).unwrap();
    network.reboot_with_clock("r1", error);
    let root = network.api("r1");
    let why = eventually("it says why", || {
        root.get("/api/v1/answers").err().map(|it| it.to_string()).filter(|why| why.contains("tiertrack clock accept"))
    });
    assert!(why.contains("100 days ahead") && why.contains("503"), "{why}");
    for (token, status) in [(viewer["token"].as_str().unwrap(), 403), ("not a token", 401)] {
        let stranger = tiertrack::client::Client::new(root.url(), token);
        assert_eq!(refusal(stranger.post("/api/v1/clock/accept", &json!(null))), status);
    }

    let output = network.cli("r1", &["clock", "accept"]);
    assert!(String::from_utf8_lossy(&output.stdout).contains("r1, which is 100 days ahead"), "{output:?}");
    // A restart undoes nothing, even with the clock as it was.
    for restarts in [false, true] {
        restarts.then(|| network.restart("r1"));
        let time = network.await_snapshot("it answers", |_| true)["time"].as_i64().unwrap();
        assert!((time - now() - error).abs() < 5000, "{time}");
    }
    let audit = eventually("it answers", || root.get("/api/v1/audit").ok());
    assert_eq!(audit[0]["what"], "accepted the clock of r1, which was 100 days ahead of the network's time");
}

#[test]
fn a_follower_can_have_its_clock_accepted() {
    let mut network = Network::start_with(crate::common::write_fleet, &["--no-sensors", "--roots", "3"]);
    let leader = network.api("r1").get("/api/v1/status").unwrap()["group"]["leader"].clone();
    let follower = if leader == "r2" { "r3" } else { "r2" };
    network.restart_with_clock(follower, 3_600_000);
    network.await_ready(follower);
    assert!(network.cli(follower, &["clock", "accept"]).status.success());
    for root in ["r1", "r2", "r3"] {
        let time = eventually("it answers", || network.api(root).get("/api/v1/status").ok())["time"].as_i64().unwrap();
        assert!((time - now() - 3_600_000).abs() < 5000, "{root}: {time}");
    }
}

#[test]
fn up_works_a_week_later() {
    let (offset, mut environment) = (tempfile::NamedTempFile::new().unwrap(), shim());
    std::fs::write(&offset, "-7d").unwrap();
    environment.push(("FAKETIME_TIMESTAMP_FILE", offset.path().display().to_string()));
    let mut network =
        Network::start_in(environment, crate::common::PROGRAM, crate::common::write_fleet, &["--no-sensors"]);
    network.await_snapshot("it is last week", |snapshot| snapshot["time"].as_i64() < Some(now() - 6 * 86_400_000));
    assert!(network.down(Signal::TERM).success());
    std::fs::write(&offset, "+0").unwrap();
    network.up(&["--no-sensors"]);
    assert_current(&network);
}

//! Periods, valid ranges, and what the control room sees of rejected readings.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::common::{Network, eventually, now, refusal, succeeded, until, write_fleet};
use crate::corrections::send;

const PERIOD: i64 = 7000;

fn fleet(folder: &Path) {
    write_fleet(folder);
    let sensors = "sensor,depot,kind,period,valid_min,valid_max\n\
        slow,d1,temperature,7s,,\nprobe,d1,temperature,1h,-40,60\n";
    let warm = "[warm]\nsql = 'SELECT count(*) FROM latest WHERE value > 8'\nwithin = 0\nalarm = { above = 0 }\n";
    fs::write(folder.join("sensors.csv"), sensors).unwrap();
    fs::write(folder.join("queries.toml"), warm).unwrap();
}

fn alarm(network: &Network, kind: &str) -> Option<Value> {
    let alarms = network.api("r1").get("/api/v1/alarms").unwrap();
    alarms["active"].as_array().unwrap().iter().find(|alarm| alarm["kind"] == kind).cloned()
}

#[test]
fn a_slow_sensor_lets_an_alarm_clear_and_is_silent_only_after_twice_its_period() {
    let network = Network::start_with(fleet, &["--no-sensors"]);
    network
        .await_source("d1", "lists those that never read", |it| it["silent"] == json!({"slow": null, "probe": null}));
    network.log("d1", "probe", 25.0);
    eventually("the breach is raised", || alarm(&network, "breached"));
    network.log("d1", "probe", 4.0);
    let last = network.log("d1", "slow", 4.0);
    until("it has cleared", || alarm(&network, "breached").is_none());

    network.await_snapshot("the slow one is silent", |snapshot| {
        let (source, quiet_for) = (&snapshot["sources"][0], snapshot["time"].as_i64().unwrap() - last);
        let is_silent = source["silent"] != json!({});
        assert!(!is_silent || (quiet_for > 2 * PERIOD && source["silent"] == json!({"slow": last})), "{snapshot}");
        assert!(is_silent || source["stale"] == true || quiet_for <= 2 * PERIOD + 10_000, "{snapshot}");
        is_silent
    });
}

#[test]
fn the_control_room_sees_what_a_depot_rejected_and_why() {
    let mut network = Network::start_with(fleet, &["--no-sensors"]);
    // All of this happens during an outage.
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let time = now();
    assert_eq!(send(&network, "d1", "probe", time, 60.0)["accepted"], 1);
    for (sensor, time, value) in [("probe", time + 1, 327.67), ("slow", 86_400_000, 4.0), ("pr0be", time, 4.0)] {
        assert_eq!(send(&network, "d1", sensor, time, value)["rejected"][0]["index"], 0);
    }
    assert_eq!(refusal(network.api("d1").post("/api/v1/readings", &json!({"temp": 4}))), 400);
    assert_eq!(refusal(network.api("r1").get("/api/v1/rejections?depot=d1")), 504);
    network.restart("h1");

    let raised = eventually("the alarm is raised", || alarm(&network, "rejecting"));
    assert!(raised["depot"] == "d1" && raised["reason"].as_str().unwrap().contains("valid range"), "{raised}");
    let reasons = json!(["malformed", "unknown_sensor", "invalid_value", "wrong_clock"]);
    network.await_source("d1", "says why", |source| source["rejecting"] == reasons && source["readings"] == 1);

    let seen = eventually("the depot answers", || network.api("r1").get("/api/v1/rejections?depot=d1").ok());
    assert_eq!(seen, network.api("d1").get("/api/v1/rejections").unwrap());
    assert_eq!(seen["reasons"][0]["samples"][0]["what"], r#"{"temp":4}"#);
    assert_eq!(seen["reasons"][2]["samples"][0]["what"], format!("probe read 327.67 at {}", time + 1));
    assert_eq!(seen["unknown_sensors"][0]["name"], "pr0be");

    assert!(succeeded(network.cli("r1", &["rejections"])).contains("d1     messages that cannot be read; unknown"));
    let details = eventually("the depot answers", || {
        Some(network.cli("r1", &["rejections", "d1"])).filter(|it| it.status.success())
    });
    assert!(succeeded(details).contains("valid range, -40 to 60"));
}

#[test]
fn a_rejection_in_an_outage_outlasts_a_restart() {
    let mut network = Network::start_with(fleet, &["--no-sensors"]);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    assert_eq!(send(&network, "d1", "probe", now(), 327.67)["rejected"][0]["index"], 0);
    network.kill("d1");
    network.restart("d1");
    let restarted_at = now();
    network.restart("h1");
    network.await_source("d1", "has reported", |source| {
        let has_reported = source["covered_to"].as_i64() > Some(restarted_at);
        assert!(!has_reported || source["rejecting"] == json!(["invalid_value"]), "the rejection is forgotten");
        has_reported
    });
}

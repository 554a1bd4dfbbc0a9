//! Readings reach the archive through real depots and hubs, and outlast both.

use std::fs;
use std::process::Output;

use serde_json::{Value, json};
use tiertrack::utc::rfc3339;

use crate::common::{Network, PROGRAM, S3, eventually, now, succeeded, until, write_fleet};

const QUICK: [&str; 3] = ["--no-sensors", "--tune", "archive=1"];
const DAY: i64 = 86_400_000;

/// Logs a reading every `step` from `start`, with values that hardly compress. Returns `logged_at`, and their record.
fn log_noise(network: &Network, sensor: &str, start: i64, step: i64, count: i64) -> (i64, String) {
    let readings = || (0..count).map(|at| (start + at * step, (at * at * 7919 % 100_003) as f64 / 1000.0));
    let batch = readings().map(|(time, value)| json!({"sensor": sensor, "time": time, "value": value})).collect();
    let receipt = network.api(&sensor.replace('t', "d")).post("/api/v1/readings", &batch).unwrap();
    assert_eq!(receipt["accepted"], count);
    let record = readings().map(|(time, value)| format!("{},{value}\n", rfc3339(time))).collect();
    (receipt["logged_at"].as_i64().unwrap(), record)
}

fn await_past(network: &Network, depot: &str, field: &str, time: i64) -> Value {
    network.await_source(depot, &format!("has {field} past {time}"), |source| source[field].as_i64() >= Some(time))
}

fn await_alarm(network: &Network, kind: &str) -> String {
    eventually(&format!("there is an alarm {kind}"), || {
        let alarms = network.api("r1").get("/api/v1/alarms").ok()?;
        Some(alarms["active"].as_array()?.iter().find(|alarm| alarm["kind"] == kind)?["reason"].as_str()?.into())
    })
}

fn with_archive(network: &Network, args: &[&str]) -> Output {
    let url = network.folder().network().unwrap().unwrap().archive.unwrap();
    network.cli("r1", &[args, &["--archive", &url]].concat())
}

#[test]
fn a_sensors_record_and_history_outlast_its_depots_disk_and_every_hub() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let start = now() - 2 * DAY;
    let (logged_at, first) = log_noise(&network, "t1", start, 1, 30_000);
    await_past(&network, "d1", "archived_to", logged_at);
    let path = format!("/api/v1/history?sensor=t1&from={start}&to={}&points=20", start + 59_999);
    let history = |network: &Network| network.api("r1").get(&path).unwrap_or_default();
    let points = eventually("the depot gives its history", || history(&network)["points"][9].as_object().cloned());

    network.wipe("d1");
    for hub in ["h1", "h2"] {
        network.restart(hub);
    }
    until("the archive answers for the dead depot", || history(&network)["points"][9].as_object() == Some(&points));
    assert_eq!(history(&network)["unreachable"], json!(["d1"]));

    network.restart("d1");
    network.await_ready("d1");
    assert!(await_alarm(&network, "readings_lost").contains("its disk was lost"));
    let (logged_at, second) = log_noise(&network, "t1", start + 30_000, 3000, 10);
    await_past(&network, "d1", "archived_to", logged_at);
    let whole = eventually("both answer", || Some(history(&network)).filter(|it| it["unreachable"] == json!([])));
    assert_eq!((whole["points"].as_array().unwrap().len(), &whole["incomplete"]), (20, &Value::Null));
    succeeded(with_archive(&network, &["archive", "verify"]));

    network.nodes.clone().iter().for_each(|node| network.kill(&node.name));
    assert!(succeeded(with_archive(&network, &["record", "t1"])) == format!("time,value\n{first}{second}"));
}

#[test]
fn an_outage_of_s3_delays_no_answer_and_is_caught_up_with_rclone() {
    let mut s3 = S3::start();
    let options = [&QUICK[..], &["--archive", S3::URL]].concat();
    let mut network = Network::start_in(s3.environment().into(), PROGRAM, write_fleet, &options);
    let (logged_at, first) = log_noise(&network, "t1", now() - DAY, 10, 20_000);
    await_past(&network, "d1", "archived_to", logged_at);

    s3.stop();
    let (logged_at, second) = log_noise(&network, "t1", now() - 5000, 10, 100);
    await_past(&network, "d1", "covered_to", logged_at + 4000);
    // The hub dies with the piece in its memory.
    network.kill("h1");
    let source = await_past(&network, "d1", "covered_to", now() + 2000);
    assert!(source["archived_to"].as_i64() < Some(logged_at) && source["stale"] == false, "{source}");

    s3.restart();
    await_past(&network, "d1", "archived_to", now());
    assert!(succeeded(s3.tiertrack(&["record", "t1"])) == format!("time,value\n{first}{second}"));
    succeeded(s3.tiertrack(&["archive", "verify", "--network", network.path("network").to_str().unwrap()]));
}

#[test]
fn only_the_root_shows_that_the_newest_objects_are_missing() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    await_past(&network, "d3", "archived_to", network.log("d3", "t3", 1.0));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for hub in fs::read_dir(network.path("network/archive/incoming")).unwrap() {
        fs::remove_dir_all(hub.unwrap().path()).unwrap();
    }
    let verdict = with_archive(&network, &["archive", "verify"]);
    assert!(!verdict.status.success() && String::from_utf8_lossy(&verdict.stdout).contains("what d3 logged up to"));
}

#[test]
fn with_no_archive_a_lost_disk_says_that_everything_is_gone() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--no-archive"]);
    let time = now();
    await_past(&network, "d1", "covered_to", log_noise(&network, "t1", time, 1, 1).0);
    network.wipe("d1");
    network.restart("d1");
    assert!(await_alarm(&network, "readings_lost").contains("there is no archive"));
    assert_eq!(await_past(&network, "d1", "covered_to", now()).get("archived_to"), Some(&Value::Null));
    let history = || network.api("r1").get(&format!("/api/v1/history?sensor=t1&from={time}")).unwrap_or_default();
    until("its history is said to be incomplete", || history()["incomplete"] == true);
    assert!(!network.path("network/archive").exists());
}

#[test]
fn an_exported_window_with_no_readings_is_not_a_zero() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let sql = "SELECT depot, count(*) FROM readings WHERE kind = 'temperature' AND value > 8 GROUP BY depot";
        fs::write(folder.join("queries.toml"), format!("[warm]\nsql = \"{sql}\"\nevery = \"1m\"\nwithin = 0\n"))
            .unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let window = now() / 60_000 * 60_000 - 3_600_000;
    for (depot, sensor, value) in [("d1", "t1", 9), ("d2", "t2", 4), ("d3", "door3", 1)] {
        let batch = json!([{"sensor": sensor, "time": window, "value": value}]);
        let logged_at = network.api(depot).post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap();
        await_past(&network, depot, "covered_to", logged_at);
    }
    let (from, to) = (window.to_string(), (window + 1).to_string());
    let csv = succeeded(network.cli("r1", &["export", "windows", "warm", "--from", &from, "--to", &to]));
    let values: Vec<_> = csv.lines().skip(1).map(|line| line.splitn(3, ',').last().unwrap()).collect();
    assert_eq!(values, ["d1,1,", "d2,0,", "d3,,"]);
}
